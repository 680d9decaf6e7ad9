// The queue. Only the rows in sight exist, so its length costs the browser nothing.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { site } from "./site.js";
import { reveal } from "./timeline.js";
import { choose, matches, redraw, view } from "./view.js";

/** @typedef {import("./site.js").Job} Job */

/** The height of a row, as in the style sheet. */
const ROW = 28;

/** @type {{title: string, key: (job: Job) => number | string, show?: (job: Job) => Node | string}[]} */
const columns = [
  { title: "ID", key: (job) => job.id, show: (job) => job.task ?? `${job.id}` },
  { title: "Name", key: (job) => job.name },
  { title: "User", key: (job) => job.user },
  { title: "State", key: (job) => job.state, show: (job) => badge(job, job.from.current) },
  { title: "Where", key: (job) => job.where },
  { title: "Limit", key: (job) => job.limit, show: (job) => format.duration(job.limit) },
  { title: "Start", key: (job) => job.start || Infinity, show: format.start },
  { title: "Reason", key: (job) => job.reason },
];

const [grid, rows] = [byId("grid"), byId("rows")];
const search = /** @type {HTMLInputElement} */ (byId("search"));
const order = { column: 6, sign: 1 };
/** Every job in order, and those that match. Each has the inputs that it was made from. */
const sorted = { key: "", jobs: /** @type {Job[]} */ ([]) };
const found = { key: "", jobs: /** @type {Job[]} */ ([]) };

/** @param {import("./site.js").Row} job @param {boolean} current */
export function badge({ state, where }, current) {
  if (!current) return el("span", "badge stale", `was ${state}`);
  return el("span", `badge ${state === "running" && where.includes("+") ? "coupled" : state}`, state);
}

function update() {
  const sortedKey = JSON.stringify([site.version, order]);
  if (sorted.key !== sortedKey) {
    const keyed = site.schedulers.flatMap((each) => each.jobs.map((job) => ({ job, key: columns[order.column].key(job) })));
    keyed.sort((a, b) => (a.key === b.key ? a.job.id - b.job.id : a.key < b.key ? -order.sign : order.sign));
    Object.assign(sorted, { key: sortedKey, jobs: keyed.map(({ job }) => job) });
  }
  const foundKey = JSON.stringify([sortedKey, view.words, view.mine, view.workflows]);
  if (found.key !== foundKey) Object.assign(found, { key: foundKey, jobs: sorted.jobs.filter(matches) });
}

/** @param {Job} job @param {number} index */
function rowOf(job, index) {
  const row = el("div", job.from.current ? "" : "old", ...columns.map(({ key, show }) => {
    const content = show?.(job) ?? `${key(job)}`;
    return Object.assign(el("div", "", content), { role: "gridcell", title: show ? "" : content });
  }));
  return Object.assign(row, { id: `job-${job.id}`, role: "row", ariaRowIndex: `${index + 2}`, ariaSelected: `${job.id === view.chosen}` });
}

export function renderQueue() {
  update();
  const { jobs } = found;
  rows.style.height = `${jobs.length * ROW}px`;
  const first = Math.max(0, Math.floor(grid.scrollTop / ROW) - 5);
  rows.style.paddingTop = `${first * ROW}px`;
  const inSight = jobs.slice(first, first + Math.ceil(grid.clientHeight / ROW) + 10).map((job, i) => rowOf(job, first + i));
  const whole = site.schedulers.length > 0 && site.schedulers.every((each) => each.current);
  const hint = idSought() ? "Press Enter to look that id up, in case the job has finished." : whole ? "No jobs." : "No jobs are known.";
  fill(rows, ...(jobs.length ? inSight : [el("p", "", hint)]));
  grid.ariaRowCount = `${jobs.length + 1}`;
  grid.setAttribute("aria-activedescendant", `job-${view.chosen}`);
  const total = format.count(sorted.jobs.length, "job");
  fill(byId("count"), jobs.length < sorted.jobs.length ? `${format.number(jobs.length)} of ${total}` : total, el("span", "bad", whole ? "" : ", not all current"));
  [...byId("head").children].forEach((cell, i) => (cell.ariaSort = i !== order.column ? null : order.sign > 0 ? "ascending" : "descending"));
}

const idSought = () => (/^\d{1,15}$/.test(search.value.trim()) ? Number(search.value) : 0);

function restart() {
  grid.scrollTop = 0;
  redraw();
}

/** @param {number} index */
function moveTo(index) {
  index = Math.max(0, Math.min(index, found.jobs.length - 1));
  const job = found.jobs[index];
  if (!job) return;
  grid.scrollTop = Math.min(index * ROW, Math.max(grid.scrollTop, (index + 2) * ROW - grid.clientHeight));
  choose(job.id);
  reveal(job);
}

columns.forEach(({ title }, column) => {
  const button = el("button", "", title);
  button.onclick = () => {
    Object.assign(order, { column, sign: order.column === column ? -order.sign : 1 });
    restart();
  };
  byId("head").append(Object.assign(el("div", "", button), { role: "columnheader" }));
});
for (const name of /** @type {const} */ (["mine", "workflows"])) {
  byId(name).onclick = () => {
    view[name] = !view[name];
    byId(name).ariaPressed = `${view[name]}`;
    restart();
  };
}
search.oninput = () => {
  view.words = search.value.toLowerCase().split(/\s+/).filter(Boolean);
  restart();
};
search.onkeydown = (event) => {
  if (event.key !== "Enter" && event.key !== "ArrowDown") return;
  event.preventDefault();
  update();
  const id = event.key === "Enter" ? idSought() : 0;
  const index = id ? found.jobs.findIndex((job) => job.id === id) : 0;
  if (index < 0) return choose(id);
  grid.focus();
  moveTo(index);
};
grid.onscroll = renderQueue;
// A refresh can replace a row between the press and the release of a click.
rows.onpointerdown = (event) => {
  const row = /** @type {Element} */ (event.target).closest("[role=row]");
  if (row && event.button === 0) moveTo(Number(row.ariaRowIndex) - 2);
};
grid.onkeydown = (event) => {
  const page = Math.floor(grid.clientHeight / ROW) - 1;
  const step = { ArrowDown: 1, ArrowUp: -1, PageDown: page, PageUp: -page, End: Infinity, Home: -Infinity }[event.key];
  if (!step) return;
  event.preventDefault();
  moveTo(found.jobs.findIndex((job) => job.id === view.chosen) + step);
};
