// The frame, and which page is in it. A page fills `main`, and stops its work when `signal` aborts.

import { advicePage } from "./advice.js";
import { account, logOut } from "./api.js";
import { clusterPage } from "./cluster.js";
import { fill, html, showTip } from "./dom.js";
import { loginPage } from "./login.js";
import { queriesPage } from "./queries.js";
import { queryPage } from "./query.js";
import { sqlPage } from "./sql.js";
import { statementsPage } from "./statements.js";
import { tablesPage } from "./tables.js";

const SECTIONS = [
  { path: "", title: "Cluster", page: clusterPage },
  { path: "tables", title: "Tables", page: tablesPage },
  { path: "statements", title: "Statements", page: statementsPage },
  { path: "queries", title: "Queries", page: queriesPage, itemPage: queryPage },
  { path: "advice", title: "Advice", page: advicePage },
  { path: "sql", title: "SQL", page: sqlPage },
];

let leaving = new AbortController();

function route() {
  leaving.abort();
  leaving = new AbortController();
  const [path, item] = location.hash.slice(2).split("/");
  const section = SECTIONS.find((section) => section.path === path) ?? SECTIONS[0];
  const user = account();
  const link = (to) =>
    html("a", { href: `#/${to.path}`, "aria-current": to === section && "page" }, to.title);
  const leave = html("button.quiet", { onclick: logOut }, "Log out");
  fill(document.querySelector("nav"), user && SECTIONS.map(link));
  fill(document.getElementById("account"), user && [html("span", user.name), leave]);
  for (const id of ["tip", "outage"]) document.getElementById(id).hidden = true;
  document.title = `${user ? section.title : "Log in"} · Berth`;
  const page = !user ? loginPage : (item && section.itemPage) || section.page;
  page(fill(document.querySelector("main")), leaving.signal, item);
}

function setTheme(theme) {
  document.documentElement.style.colorScheme = theme;
  localStorage.setItem("theme", theme);
}

document.getElementById("theme").addEventListener("click", () => {
  const preferred = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  setTheme((localStorage.getItem("theme") || preferred) === "dark" ? "light" : "dark");
});
setTheme(localStorage.getItem("theme") ?? "");
addEventListener("pointermove", showTip);
addEventListener("hashchange", route);
addEventListener("account", route);
addEventListener("range", route);
addEventListener("storage", (event) => event.key === "account" && route());
route();
