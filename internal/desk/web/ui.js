import { el, notice } from "./common/dom.js";

const page = document.getElementById("page");

export const display = (...children) => page.replaceChildren(el("div", children));
export const field = (label, more) => Object.assign(el("input"), { placeholder: label, ariaLabel: label, autocapitalize: "off", ...more });
export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (/[.…]$/.test(text) ? "" : ".");

const alerts = new Map();

// alert shows one message under each name, or with no text takes it away.
export function alert(name, tone, text) {
  if ((alerts.get(name)?.textContent ?? "") === (text ? sentence(text) : "")) return;
  alerts.set(name, text && notice(tone, sentence(text)));
  document.getElementById("alerts").replaceChildren(el("div", [...alerts.values()]));
}

// action is a button that can't be pressed twice, and shows what went wrong.
export function action(spec, label, run) {
  const button = el(spec, label);
  button.onclick = async () => {
    alert("action", "", "");
    button.disabled = true;
    try {
      await run();
    } catch (error) {
      alert("action", "bad", error.name === "NotAllowedError" ? "the passkey was not unlocked, so nothing was signed" : error.message);
      scrollTo(0, 0);
    }
    button.disabled = false;
  };
  return button;
}

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
