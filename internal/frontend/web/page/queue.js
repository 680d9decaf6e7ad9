// The queue. Only the rows in sight exist, so its length costs the browser nothing.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { get, isWorkflow, labelOf, Refusal, site, stateOf } from "./site.js";
import { reveal } from "./timeline.js";
import { choose, ID, isNamed, matches, redraw, remember, SWITCHES, view } from "./view.js";

/** @typedef {import("./site.js").Job} Job */

/** The height of a row, as in the style sheet. */
const ROW = 28;

/**
 * A column with a bound is as wide as its longest text, up to so many characters. One that yields is cut short to leave room for the reason.
 * @type {{title: string, key: (job: Job) => number | string, show?: (job: Job) => Node | string, width: string | number, yields?: boolean}[]}
 */
const columns = [
  { title: "ID", key: (job) => job.id, show: labelOf, width: 26 },
  { title: "Name", key: (job) => job.name, width: 40, yields: true },
  { title: "User", key: (job) => job.user, width: 20, yields: true },
  { title: "State", key: stateOf, show: (job) => badge(job, job.from.current), width: "100px" },
  { title: "Where", key: (job) => (job.state === "waiting" && job.choices) || job.where, width: 48, yields: true },
  { title: "Limit", key: (job) => job.limit, show: (job) => (job.limits ?? [job.limit]).map((limit) => format.duration(limit)).join("+"), width: 24, yields: true },
  { title: "Start", key: (job) => format.expected(job) || Infinity, show: format.start, width: 30 },
  { title: "Latest", key: (job) => job.latest ?? Infinity, show: (job) => (job.latest ? format.time(job.latest, false) : ""), width: 30 },
  { title: "Reason", key: (job) => job.reason, show: reasonOf, width: "minmax(240px, 1fr)" },
];

const [grid, rows] = [byId("grid"), byId("rows")];
const search = /** @type {HTMLInputElement} */ (byId("search"));
const order = { column: 6, sign: 1 };
/** Every job in order, and those that match. Each has the inputs that it was made from. */
const sorted = { key: "", jobs: /** @type {Job[]} */ ([]) };
const found = { key: "", jobs: /** @type {Job[]} */ ([]) };

/** @param {import("./site.js").Row} job @param {boolean} current */
export function badge(job, current) {
  if (!current) return el("span", "badge stale", `was ${stateOf(job)}`);
  return el("span", `badge ${stateOf(job) === "running" && isWorkflow(job) ? "coupled" : stateOf(job)}`, stateOf(job));
}

/** @param {import("./site.js").Row} job */
export const marksOf = (job) => (job.marks ?? []).map((text) => el("span", "mark", text));

/** @param {Job} job */
function reasonOf(job) {
  return Object.assign(el("span", "", ...marksOf(job), job.reason), { title: job.reason });
}

function update() {
  const sortedKey = JSON.stringify([site.version, order]);
  if (sorted.key !== sortedKey) {
    const keyed = site.schedulers.flatMap((each) => each.jobs.map((job) => ({ job, key: columns[order.column].key(job) })));
    keyed.sort((a, b) => (a.key === b.key ? a.job.id - b.job.id : a.key < b.key ? -order.sign : order.sign));
    Object.assign(sorted, { key: sortedKey, jobs: keyed.map(({ job }) => job) });
  }
  const foundKey = JSON.stringify([sortedKey, view.words, view.mine, view.workflows]);
  if (found.key === foundKey) return;
  Object.assign(found, { key: foundKey, jobs: sorted.jobs.filter(matches) });
  if (lookup.said && found.jobs.some(isSought)) lookup = { said: "" };
  grid.style.setProperty("--columns", columns.map(widthOf).join(" "));
}

const ruler = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));

/** Goes by all the jobs that match, so that scrolling moves no column. @param {(typeof columns)[number]} column */
function widthOf({ title, key, show, width, yields }) {
  if (typeof width === "string") return width;
  let longest = `${title} ↑`;
  for (const job of found.jobs) {
    const text = `${show?.(job) ?? key(job)}`;
    const spacing = text.length > longest.length ? text.replace(/[\p{Mn}\p{Me}\p{Cf}]/gu, "") : "";
    if (spacing.length > longest.length) longest = spacing;
  }
  const { fontSize, fontFamily } = getComputedStyle(grid);
  ruler.font = `${fontSize} ${fontFamily}`;
  // The slack is for texts of the same length that have wider letters.
  const pixels = Math.ceil(1.1 * ruler.measureText(longest.slice(0, width).replace(/\d/g, "0")).width) + 4;
  return yields ? `minmax(${Math.min(pixels, 90)}px, ${pixels}px)` : `${pixels}px`;
}

/** @param {Job} job @param {number} index */
function rowOf(job, index) {
  const row = el("div", job.from.current ? "" : "old", ...columns.map(({ key, show }) => {
    const content = show?.(job) ?? `${key(job)}`;
    return Object.assign(el("div", "", content), { role: "gridcell", title: typeof content === "string" ? content : "" });
  }));
  return Object.assign(row, { id: `job-${job.id}`, role: "row", ariaRowIndex: `${index + 2}`, ariaSelected: `${isNamed(job, view.chosen)}` });
}

export function renderQueue() {
  update();
  const { jobs } = found;
  rows.style.height = `${jobs.length * ROW}px`;
  const fit = Math.ceil(grid.clientHeight / ROW) + 10;
  // The padding above would keep a list that has shrunk scrolled past its end.
  const first = Math.max(0, Math.min(Math.floor(grid.scrollTop / ROW) - 5, jobs.length - fit));
  rows.style.paddingTop = `${first * ROW}px`;
  const inSight = jobs.slice(first, first + fit).map((job, i) => rowOf(job, first + i));
  const whole = site.schedulers.length > 0 && site.schedulers.every((each) => each.current);
  fill(rows, ...(jobs.length ? inSight : [el("p", "", hint(whole))]));
  fill(byId("lookup"), lookup.said);
  byId("lookup").hidden = !lookup.said;
  grid.ariaRowCount = `${jobs.length + 1}`;
  grid.setAttribute("aria-activedescendant", rows.querySelector("[aria-selected=true]")?.id ?? "");
  const total = format.count(sorted.jobs.length, "job");
  fill(byId("count"), jobs.length < sorted.jobs.length ? `${format.number(jobs.length)} of ${total}` : total, el("span", "bad", whole ? "" : ", not all current"));
  [...byId("head").children].forEach((cell, i) => (cell.ariaSort = i !== order.column ? null : order.sign > 0 ? "ascending" : "descending"));
}

const FIELD = /(?:^|\s)(user|account|state):(\S*)/gi;

function idSought() {
  const rest = search.value.replace(FIELD, "").trim();
  return ID.test(rest) ? rest : "";
}

const nameSought = () => search.value.replace(FIELD, "").trim().replace(/^name:/i, "");

const isNarrowed = () => search.value.trim() !== "";

/** All that narrows the queue narrows the history too. */
function historySought() {
  const query = new URLSearchParams({ name: nameSought() });
  if (view.mine) query.append("user", site.user);
  if (view.workflows) query.append("workflows", "");
  for (const [, field, value] of search.value.matchAll(FIELD)) query.append(field.toLowerCase(), value);
  return query;
}

/** @param {Job} job */
const isSought = (job) => job.name === nameSought();

/** What came of looking for a finished job, since the search last changed. */
let lookup = { said: "" };

/** @param {boolean} whole */
function hint(whole) {
  if (idSought()) return "Press Enter to look that id up, in case the job has finished.";
  if (nameSought()) return lookup.said ? "Nothing listed matches." : "Nothing listed matches. Press Enter to look for a finished job with that name.";
  if (isNarrowed()) return lookup.said ? "Nothing listed matches." : "Nothing listed matches. Press Enter to look for the last finished job that does.";
  return whole ? "No jobs." : "No jobs are known.";
}

/** If the history is known to have no such job, the first that is listed will do. An answer gives way to any job that was chosen meanwhile. */
async function chooseFinished() {
  const mine = (lookup = { said: "Looking…" });
  const { chosen } = view;
  const wanted = () => mine === lookup && view.chosen === chosen;
  redraw();
  try {
    const id = await get(`finished?${historySought()}`, 15_000);
    mine.said = `Job ${id} was the last such job to finish, as of ${format.time(site.now())}.`;
    if (wanted()) choose(id);
  } catch (error) {
    mine.said = error instanceof Refusal ? error.message : "The search got no answer.";
    if (wanted() && error instanceof Refusal && error.status === 404 && found.jobs.length) enter(0);
  }
  mine.said += " For more, run tutti history.";
  redraw();
}

function restart() {
  lookup = { said: "" };
  grid.scrollTop = 0;
  redraw();
}

/** @param {number} index */
function moveTo(index) {
  index = Math.max(0, Math.min(index, found.jobs.length - 1));
  const job = found.jobs[index];
  if (!job) return;
  grid.scrollTop = Math.min(index * ROW, Math.max(grid.scrollTop, (index + 2) * ROW - grid.clientHeight));
  choose(labelOf(job));
  reveal(job);
}

/** @param {number} index */
function enter(index) {
  grid.focus();
  moveTo(index);
}

columns.forEach(({ title }, column) => {
  const button = el("button", "", title);
  button.onclick = () => {
    Object.assign(order, { column, sign: order.column === column ? -order.sign : 1 });
    restart();
  };
  byId("head").append(Object.assign(el("div", "", button), { role: "columnheader" }));
});
for (const name of SWITCHES) {
  byId(name).ariaPressed = `${view[name]}`;
  byId(name).onclick = () => {
    view[name] = !view[name];
    byId(name).ariaPressed = `${view[name]}`;
    remember();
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
  const id = event.key === "Enter" ? idSought() : "";
  const index = id ? found.jobs.findIndex((job) => isNamed(job, id)) : 0;
  if (index < 0) return choose(id);
  if (event.key !== "Enter" || id || !isNarrowed() || (!nameSought() && found.jobs.length)) return enter(index);
  if (found.jobs.some(isSought)) return enter(found.jobs.findIndex(isSought));
  void chooseFinished();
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
  moveTo(found.jobs.findIndex((job) => isNamed(job, view.chosen)) + step);
};
