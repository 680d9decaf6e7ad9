// What the user has asked to see, which the plan and the queue share.

import { isWorkflow, site, stateOf } from "./site.js";

/** A job's id, or a task's as in 17001_4. */
export const ID = /^\d{1,15}(_\d{1,10})?$/;

const addressed = () => (ID.test(location.hash.slice(1)) ? location.hash.slice(1) : "");

export const SWITCHES = /** @type {const} */ (["mine", "workflows"]);
const query = new URLSearchParams(location.search);

export const view = {
  /** The id of the job that is described, or "". */
  chosen: addressed(),
  /** Whether the address chose it, and the plan has yet to go there. */
  sought: addressed() !== "",
  /** The search, in lower case. @type {string[]} */
  words: [],
  mine: query.has("mine"),
  workflows: query.has("workflows"),
};

/** @type {(() => void)[]} */
export const renderers = [];
let due = false;

/** Renders once before the next frame, however often it is called. */
export function redraw() {
  if (due) return;
  due = true;
  requestAnimationFrame(() => {
    due = false;
    performance.clearMeasures();
    const start = performance.now();
    for (const render of renderers) render();
    performance.measure("render", { start });
  });
}

/** Puts the switches and the chosen job in the address, so that they outlast a reload. */
export function remember() {
  const on = SWITCHES.filter((name) => view[name]).join("&");
  history.replaceState(null, "", location.pathname + (on && `?${on}`) + (view.chosen && `#${view.chosen}`));
}

/** @param {string} id */
export function choose(id, sought = false) {
  Object.assign(view, { chosen: id, sought });
  remember();
  redraw();
}

addEventListener("hashchange", () => choose(addressed(), true));

/** A task answers to its own id too. @param {import("./site.js").Row} job @param {string} id */
export const isNamed = (job, id) => job.task === id || job.id === Number(id);

/** A word such as user:ann must match the whole of that field. */
const FIELDS = /** @type {const} */ (["user", "account", "name", "state"]);

/**
 * Returns how many of the search's words a job has from one on, which is several for a field with spaces in it.
 * @param {import("./site.js").Job} job @param {number} at
 */
function has(job, at) {
  const word = view.words[at];
  const field = FIELDS.find((each) => word.startsWith(each) && word[each.length] === ":");
  if (field) {
    const words = `${field}:${field === "state" ? stateOf(job) : job[field].trim()}`.toLowerCase().split(/\s+/);
    return words.every((each, i) => view.words[at + i] === each) ? words.length : 0;
  }
  job.text ??= [job.id, job.task, job.name, job.user, job.account, stateOf(job), job.where, job.choices, job.reason, job.comment, job.marks].join(" ").toLowerCase();
  return job.text.includes(word) ? 1 : 0;
}

/** @param {import("./site.js").Job} job */
export function matches(job) {
  if ((view.mine && job.user !== site.user) || (view.workflows && !isWorkflow(job))) return false;
  for (let at = 0, found = 0; at < view.words.length; at += found) {
    found = has(job, at);
    if (!found) return false;
  }
  return true;
}
