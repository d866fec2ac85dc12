import { el, notice } from "./common/dom.js";

const page = document.getElementById("page");

export const display = (...children) => page.replaceChildren(el("div", children));
export const field = (label, more) => Object.assign(el("input"), { placeholder: label, ariaLabel: label, autocapitalize: "off", ...more });
export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (/[.…]$/.test(text) ? "" : ".");

const alerts = new Map();

// alert shows one message under each name, or with no text takes it away. What a tap has failed to do can be tapped away.
export function alert(name, tone, text) {
  if ((alerts.get(name)?.text ?? "") === (text || "")) return;
  const node = text && Object.assign(notice(tone, sentence(text)), { onclick: () => name === "action" && alert(name) });
  alerts.set(name, { text: text || "", node });
  document.getElementById("alerts").replaceChildren(el("div", [...alerts.values()].map((a) => a.node)));
}

export const alerted = (name) => alerts.get(name)?.text;

export const explain = (error) => (error.name === "NotAllowedError" ? "the passkey was not unlocked" : error.message);

// action is a button that can't be pressed twice, and shows what went wrong.
export function action(spec, label, run) {
  const button = el(spec, label);
  button.onclick = async (event) => {
    event.preventDefault();
    alert("action");
    const focused = document.activeElement === button;
    button.disabled = true;
    try {
      await run();
    } catch (error) {
      alert("action", "bad", explain(error));
    }
    button.disabled = false;
    if (focused && document.activeElement === document.body) button.focus({ preventScroll: true });
  };
  return button;
}

// askPassphrase fails if the admin closes the box.
export function askPassphrase() {
  const words = field("Your passphrase", { type: "password", autocomplete: "current-password" });
  const cancel = Object.assign(el("button.quiet", "Cancel"), { type: "button", onclick: () => box.close() });
  const box = el("dialog.card", Object.assign(el("form.stack", words, Object.assign(el("button.good", "Sign"), { value: "sign" }), cancel), { method: "dialog" }));
  document.body.append(box);
  box.showModal();
  return new Promise((resolve, reject) => {
    box.onclose = () => {
      box.remove();
      box.returnValue ? resolve({ passphrase: words.value.normalize() }) : reject(new Error("you gave no passphrase"));
    };
  });
}
