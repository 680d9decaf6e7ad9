// What the user has asked to see, which the plan and the queue share.

import { site } from "./site.js";

/** A job's id, or a task's as in 17001_4. */
export const ID = /^\d{1,15}(_\d{1,10})?$/;

const addressed = () => (ID.test(location.hash.slice(1)) ? location.hash.slice(1) : "");

export const view = {
  /** The id of the job that is described, or "". It is kept in the address. */
  chosen: addressed(),
  /** The search, in lower case. @type {string[]} */
  words: [],
  mine: false,
  workflows: false,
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

/** @param {string} id */
export function choose(id) {
  view.chosen = id;
  history.replaceState(null, "", id ? `#${id}` : location.pathname);
  redraw();
}

addEventListener("hashchange", () => choose(addressed()));

/** A task answers to its own id too. @param {import("./site.js").Row} job @param {string} id */
export const isNamed = (job, id) => job.task === id || job.id === Number(id);

/** A word such as user:ann must match the whole of that field. */
const FIELDS = /** @type {const} */ (["user", "account", "name", "state"]);

/** @param {import("./site.js").Job} job @param {string} word */
function has(job, word) {
  const field = FIELDS.find((each) => word.startsWith(each) && word[each.length] === ":");
  if (field) return job[field].toLowerCase() === word.slice(field.length + 1);
  job.text ??= [job.id, job.task, job.name, job.user, job.account, job.state, job.where, job.reason, job.comment].join(" ").toLowerCase();
  return job.text.includes(word);
}

/** @param {import("./site.js").Job} job */
export function matches(job) {
  if ((view.mine && job.user !== site.user) || (view.workflows && job.from !== site.schedulers[0])) return false;
  return view.words.every((word) => has(job, word));
}
