// The browser's copy of the locked key, its vote record and its token for the desk.

const settled = (request, event = "onsuccess") =>
  new Promise((resolve, reject) => {
    request[event] = () => resolve(request.result);
    request.onerror = request.onabort = () => reject(request.error);
  });

const opening = indexedDB.open("qmesh", 1);
opening.onupgradeneeded = () => opening.result.createObjectStore("admin");
const database = settled(opening);

export const get = async (name) => settled((await database).transaction("admin").objectStore("admin").get(name));

// put stores some values together, and returns once they are on the disk.
export async function put(values) {
  const transaction = (await database).transaction("admin", "readwrite", { durability: "strict" });
  for (const [name, value] of Object.entries(values)) transaction.objectStore("admin").put(value, name);
  await settled(transaction, "oncomplete");
}
