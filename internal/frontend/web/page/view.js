// What the user has asked to see, which the plan and the queue share.

import { site } from "./site.js";

export const view = {
  /** The id of the job that is described, or 0. It is kept in the address. */
  chosen: Number(/^#(\d+)$/.exec(location.hash)?.[1] ?? 0),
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

/** @param {number} id */
export function choose(id) {
  view.chosen = id;
  history.replaceState(null, "", id ? `#${id}` : location.pathname);
  redraw();
}

/** @param {import("./site.js").Job} job */
export function matches(job) {
  if ((view.mine && job.user !== site.user) || (view.workflows && job.from !== site.schedulers[0])) return false;
  if (!view.words.length) return true;
  const text = (job.text ??= [job.id, job.task, job.name, job.user, job.account, job.state, job.where, job.reason].join(" ").toLowerCase());
  return view.words.every((word) => text.includes(word));
}
