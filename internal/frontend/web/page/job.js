// The chosen job: why it waits, its pieces and its history.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { badge } from "./queue.js";
import { get, Refusal, site } from "./site.js";
import { choose, redraw, view } from "./view.js";

/**
 * @typedef {{cluster: string, count: number, need: string, nodes: string, started: number}} Piece
 * @typedef {import("./site.js").Row & {priority: number, restarts: number, ended: number, pieces: Piece[],
 *   history: {at: number, text: string, start: number}[]}} Detail
 */

const PERIOD_MS = 3000;
const LIFE_MS = 8000;

/** The last answer about a job, which is the job or the reason why not. */
let last = { id: 0, at: 0, error: "", job: /** @type {Detail | null} */ (null) };
/** The one call in progress, if any. */
let call = { id: 0, at: 0, over: true };

/** @param {number} id */
async function ask(id) {
  call = { id, at: Date.now(), over: false };
  const mine = call;
  const answer = await get(`job/${id}`).then(
    (job) => ({ job, error: "" }),
    (error) => ({ job: null, error: error instanceof Refusal ? error.message : "tutti web does not answer" }),
  );
  mine.over = true;
  if (mine === call) last = { id, at: mine.at, ...answer };
  redraw();
}

/** @param {Detail} job */
function facts(job) {
  const ahead = job.start - site.now();
  const worth = job.state === "promised" ? ", agreed" : ", an estimate";
  const waits = !job.ended && job.state !== "running";
  return [
    ["User", job.account ? `${job.user} (${job.account})` : job.user],
    ["Priority", job.priority && `${job.priority}`],
    ["Restarts", job.restarts > 0 && `${job.restarts}`],
    ["Start", job.start && format.start(job) + (waits ? `${ahead >= 1 ? ` (in ${format.duration(ahead)})` : ""}${worth}` : "")],
    ["Limit", format.duration(job.limit)],
    ["Ended", job.ended && format.time(job.ended)],
    ...job.pieces.map((piece) => [piece.cluster, [
      format.count(piece.count, "node"), piece.need, piece.nodes,
      job.pieces.length > 1 && piece.started && `started at T${piece.started < job.start ? "−" : "+"}${Math.abs(piece.started - job.start).toFixed(3)} s`,
    ].filter(Boolean).join(" · ")]),
  ].flatMap(([label, value]) => (value ? [el("dt", "", `${label}`), el("dd", "", `${value}`)] : []));
}

/** @param {Detail} job */
function describe(job) {
  const history = job.history.map(({ at, text, start }) =>
    el("li", "", el("time", "", format.time(at)), el("span", "", start ? `${text}: T=${format.time(start)}` : text)));
  return [
    el("h3", "", badge(job, !site.lost && Date.now() - last.at < LIFE_MS), el("span", "", job.name)),
    el("p", "reason", job.reason),
    el("dl", "", ...facts(job)),
    el("ol", "history", ...history),
  ];
}

export function renderJob() {
  const id = view.chosen;
  byId("job").hidden = !id;
  if (!id || document.hidden) return;
  // Holding an arrow key down must not send a call for every row.
  const rested = Date.now() - call.at;
  if (call.id === id ? call.over && rested >= PERIOD_MS : call.over || rested >= 500) ask(id);
  fill(byId("job-title"), `Job ${(last.id === id && last.job?.task) || id}`);
  if (last.id !== id) fill(byId("job-body"), el("p", "", "Asking…"));
  else fill(byId("job-body"), ...(last.job ? describe(last.job) : [el("p", "bad", last.error)]));
}

byId("close").onclick = () => choose(0);
