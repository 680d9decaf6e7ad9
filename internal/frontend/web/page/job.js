// The chosen job: why it waits, its pieces and its history.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { badge, marksOf } from "./queue.js";
import { allClusters, get, labelOf, piecesOf, Refusal, seconds, site } from "./site.js";
import { choose, isNamed, redraw, view } from "./view.js";

/**
 * @typedef {{cluster: string, count: number, most?: number, need: string, limit: number}} Option
 * @typedef {Option & {name: string, marks?: string[], nodes: string, started: number, exit_code: number, or?: Option[]}} Piece
 * @typedef {import("./site.js").Row & {priority: number, booking?: boolean, after?: string, grace?: number,
 *   deadline?: number, restarts: number, ended: number, exit_code?: number, pieces: Piece[],
 *   history: {at: number, text: string, start: number}[]}} Detail
 */

/** In seconds, how often the job is asked for, and how long an answer is current. */
const PERIOD = 3;
const LIFE = 8;

/** The last answer about a job, and whether a later call has failed. A refusal takes the job's place. */
let last = { id: "", at: 0, failed: false, refusal: "", job: /** @type {Detail | null} */ (null) };
/** The one call in progress, if any. */
let call = { id: "", at: 0, over: true };
/** The id that the panel last showed. */
let shown = "";

/** @param {string} id */
async function ask(id) {
  call = { id, at: seconds(), over: false };
  const mine = call;
  const answer = await get(`job/${id}`).then(
    (job) => ({ job, refusal: "" }),
    (error) => (error instanceof Refusal && error.status < 500 ? { job: null, refusal: error.message } : null),
  );
  mine.over = true;
  if (mine !== call) return;
  if (answer) last = { id, at: mine.at, failed: false, ...answer };
  else last = last.id === id ? { ...last, failed: true } : { id, at: 0, failed: true, refusal: "", job: null };
  redraw();
}

/** Says who is to blame for a call that failed. @param {string} id */
function outage(id) {
  if (site.lost) return "tutti web does not answer";
  const job = last.job ?? site.schedulers[0]?.jobs.find((each) => isNamed(each, id));
  const own = site.schedulers[Number.parseInt(id) % 1000];
  const used = site.schedulers.slice(0, 1).concat(allClusters()).filter((each) => each === own || (job && piecesOf(job).some(({ name }) => name === each.told.name)));
  const down = used.find((each) => each.fault);
  return down ? `${down.title} is unavailable` : "its scheduler cannot tell its state just now";
}

/** @param {number} at */
const fromNow = (at) => (at - site.now() >= 1 ? ` (in ${format.duration(at - site.now(), 2)})` : "");

/** @param {Detail} job */
function starts(job) {
  if (job.state !== "pending" && job.state !== "waiting") {
    return [["Start", job.start && format.start(job) + (job.state === "promised" ? `${fromNow(job.start)}, agreed` : "")]];
  }
  return [
    ["Likely", job.likely && format.start(job) + fromNow(job.likely)],
    ["Latest", job.latest && `${format.time(job.latest, false)}${fromNow(job.latest)}, for nine in ten such jobs`],
    ["Reserved", job.start && `${format.time(job.start, false)}, if all jobs run to their limits and none arrives`],
  ];
}

/** @param {Option} option */
const sizeOf = ({ count, most = 0 }) => (most > count ? `${format.number(count)} to ${format.count(most, "node")}` : format.count(count, "node"));

/** @param {Option} option */
const alternative = (option) => [`or ${option.cluster}`, [sizeOf(option), option.need, `for ${format.duration(option.limit)}`].filter(Boolean).join(" · ")];

/** @param {Detail} job */
function facts(job) {
  const coupled = job.pieces.length > 1;
  return [
    ["User", job.account ? `${job.user} (${job.account})` : job.user],
    ["Comment", job.comment],
    ["Priority", job.priority && `${job.priority}`],
    ["Restarts", job.restarts > 0 && `${job.restarts}`],
    ["Silent", job.silent && job.silent + (job.last_word ? `, last heard at ${format.time(job.last_word)}` : "")],
    ...starts(job),
    ["Booking", job.booking && "yes"],
    ["Reservation", job.reservation],
    ["Deadline", job.deadline !== undefined && format.time(job.deadline)],
    ["After", job.after],
    ["Choices", job.choices],
    ["Limit", !job.limits && format.duration(job.limit)],
    ["Grace", job.grace && format.duration(job.grace)],
    ["Ended", job.ended && format.time(job.ended)],
    ["Exit code", job.exit_code !== undefined && `${job.exit_code}`],
    ...job.pieces.flatMap((piece, i) => [[piece.cluster, [
      piece.name, sizeOf(piece), piece.need, (job.limits || piece.or) && `for ${format.duration(job.limits?.[i] ?? piece.limit)}`, piece.nodes,
      ...(piece.marks ?? []),
      coupled && piece.started && `started at T${piece.started < job.start ? "−" : "+"}${Math.abs(piece.started - job.start).toFixed(3)} s`,
      job.ends?.[i] && `ended at ${format.time(job.ends[i])}`,
      coupled && piece.exit_code && `exit code ${piece.exit_code}`,
    ].filter(Boolean).join(" · ")], ...(piece.or ?? []).map(alternative)]),
  ].flatMap(([label, value]) => (value ? [el("dt", "", `${label}`), el("dd", "", `${value}`)] : []));
}

/** @param {Detail} job */
function describe(job) {
  const history = job.history.map(({ at, text, start }) =>
    el("li", "", el("time", "", format.time(at)), el("span", "", start ? `${text}: T=${format.time(start)}` : text)));
  // Only the listing knows whether a job that has ended has left its nodes.
  const listed = site.schedulers[job.id % 1000]?.jobs.find((each) => each.id === job.id && each.state === job.state);
  return [
    el("h3", "", badge({ ...job, stopping: job.stopping || listed?.stopping }, !site.lost && !last.failed && seconds() - last.at < LIFE), el("span", "", job.name)),
    el("p", "", ...marksOf(job)),
    el("p", "reason", job.reason),
    el("dl", "", ...facts(job)),
    el("ol", "history", ...history),
  ];
}

/** @param {string} id */
function body(id) {
  if (last.id !== id) return [el("p", "", "Asking…")];
  const was = last.job ? `. This is how it was at ${format.time(last.at + site.offset)}.` : "";
  return [el("p", "bad", last.failed ? `Not current: ${outage(id)}${was}` : last.refusal), ...(last.job ? describe(last.job) : [])];
}

export function renderJob() {
  const id = view.chosen;
  byId("job").hidden = !id;
  if (id !== shown) {
    shown = id;
    fill(byId("job-body"));
    byId("job").parentElement?.scrollTo(0, 0);
  }
  if (!id || document.hidden) return;
  // Holding an arrow key down must not send a call for every row.
  const rested = seconds() - call.at;
  if (call.id === id ? call.over && rested >= PERIOD : call.over || rested >= 0.5) ask(id);
  fill(byId("job-title"), `Job ${last.id === id && last.job ? labelOf(last.job) : id}`);
  fill(byId("job-body"), ...body(id));
}

byId("close").onclick = () => choose("");
