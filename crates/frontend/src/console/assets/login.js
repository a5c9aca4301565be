import { logIn } from "./api.js";
import { fill, html } from "./dom.js";

export function loginPage(main) {
  const name = html("input", { autocomplete: "username", autocapitalize: "off", required: true });
  const password = html("input", { type: "password", autocomplete: "current-password" });
  const refusal = html("p.error", { role: "alert" });
  const onsubmit = (event) => {
    event.preventDefault();
    logIn(name.value, password.value).catch((error) => fill(refusal, error.message));
  };
  const form = html(
    "form.card.login",
    { onsubmit },
    html("h1", "Log in to Berth"),
    html("p.muted", "Use the same login as for SQL."),
    html("label", "User", name),
    html("label", "Password", password),
    refusal,
    html("button.primary", "Log in"),
  );
  fill(main, form);
  name.focus();
}
