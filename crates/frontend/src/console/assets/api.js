// Talks to the coordinator that served the page.

const PATIENCE_MS = 10_000;

export class Refusal extends Error {
  constructor(status, { message, sqlstate }) {
    super(message);
    Object.assign(this, { status, sqlstate });
  }
}

export const account = () => JSON.parse(localStorage.getItem("account"));

function setAccount(value) {
  localStorage.setItem("account", JSON.stringify(value));
  dispatchEvent(new Event("account"));
}

export async function logIn(name, password) {
  const secret = btoa(String.fromCharCode(...new TextEncoder().encode(`${name}:${password}`)));
  setAccount(await send("/console/api/login", `Basic ${secret}`, { method: "POST" }));
}

/** The token is forgotten here even if the coordinator cannot be told. */
export function logOut() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const forget = () => setAccount(null);
  request("/console/api/login", { method: "DELETE", body: account()?.token, signal }).then(forget, forget);
}

export async function request(path, options) {
  try {
    return await send(path, `Bearer ${account()?.token}`, options);
  } catch (error) {
    if (error.status === 401) setAccount(null);
    throw error;
  }
}

async function send(path, authorization, { method, body, signal, reviver }) {
  const headers = { authorization, "content-type": "application/json" };
  const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal });
  const text = await response.text();
  if (response.ok) return JSON.parse(text, reviver);
  throw new Refusal(response.status, text.startsWith("{") ? JSON.parse(text).error : { message: text });
}

export const cancel = (id) => request(`/console/api/queries/${id}`, { method: "DELETE" });

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Hands `show` a fresh reply now and then, while the tab is visible, until it returns false. */
export async function watch(path, everyMs, signal, show) {
  const outage = document.getElementById("outage");
  while (!signal.aborted) {
    let reply;
    try {
      const bounded = AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]);
      reply = await request(path, { signal: bounded });
    } catch (error) {
      if (signal.aborted) return;
      const silence = "This coordinator does not answer, so what you see may be old. Still trying.";
      outage.textContent = error instanceof Refusal ? error.message : silence;
    }
    outage.hidden = reply !== undefined;
    // To replace what is being pressed would lose the click.
    while (document.querySelector("main :active")) await sleep(50);
    if (signal.aborted) return;
    const focused = document.querySelector("main a:focus");
    const goesOn = reply === undefined || show(reply) !== false;
    if (focused && !focused.isConnected) {
      const links = [...document.querySelectorAll("main a")];
      links.find((link) => link.href === focused.href)?.focus({ preventScroll: true });
    }
    if (!goesOn) return;
    do await sleep(everyMs);
    while (document.hidden && !signal.aborted);
  }
}
