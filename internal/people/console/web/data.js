// Reads from the console's server, with the token from the link.

export function takeToken() {
  if (!location.hash.startsWith("#token=")) return;
  sessionStorage.setItem("token", location.hash.slice("#token=".length));
  history.replaceState(null, "", "#overview");
}

export async function get(name, query = {}) {
  const response = await fetch(`data/${name}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(10_000),
  }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? "the daemon, or 'qmesh console', is not answering" : "'qmesh console' is not answering");
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

const held = new Map();

// getList is get for a list that changes only with the head, an order, a quarantine or the caller's period.
export async function getList(status, name, query = {}, period = 0) {
  const version = JSON.stringify([status.head, status.barred, status.quarantined, query, period]);
  const list = held.get(name)?.version === version ? held.get(name).list : ((await get(name, query)) ?? []);
  held.set(name, { version, list });
  return list;
}
