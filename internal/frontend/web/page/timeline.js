// The plan: which stretch of time it shows, and how it answers mouse and keys.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { lanesUntil } from "./lanes.js";
import { Frame } from "./paint.js";
import { allClusters, labelOf, Remote, site, stateOf } from "./site.js";
import { choose, isNamed, matches, redraw, view } from "./view.js";

const SPANS = [120, 600, 3600, 21600, 86400, 259200, 604800];
/** The share of the width that lies before now. */
const PAST = 0.06;

const canvas = /** @type {HTMLCanvasElement} */ (byId("timeline"));
const tip = byId("tip");
/** Seconds shown, or 0 until there are jobs to go by. */
let span = 0;
/** How far the view has been moved from now, which it keeps pace with. */
let shift = 0;
/** @type {Frame | undefined} */
let frame;
/** Pixels dragged since the button went down. */
let dragged = 0;
/** Where the pointer rests on the plan, if it does. @type {PointerEvent | undefined} */
let pointer;

const shown = () => span || 3600;

/** @param {number} newSpan @param {number} newShift */
function show(newSpan, newShift) {
  span = Math.min(Math.max(newSpan, 20), 60 * 86400);
  shift = Math.max(newShift, -span / 2);
  redraw();
}

/** Zooms around a point, given as a share of the width. @param {number} factor @param {number} around */
function zoom(factor, around) {
  const old = shown();
  show(old * factor, shift);
  show(span, shift + (old - span) * (around - PAST));
}

const allListed = () => site.schedulers.every((each) => each.listed.at || each.fault);

/** Picks a span as long as the usual running job's limit. */
function fittingSpan() {
  if (!allListed()) return 0;
  const limits = site.schedulers.flatMap((each) => each.jobs.filter((job) => job.state === "running").map((job) => job.limit));
  const usual = limits.sort((a, b) => a - b)[Math.floor(limits.length / 2)];
  return usual ? (SPANS.find((each) => each >= usual) ?? SPANS[SPANS.length - 1]) : 0;
}

/** Brings a job's box into view, if it has one. @param {import("./site.js").Job} job */
export function reveal(job) {
  if (!job.start || job.state === "waiting") return;
  const ahead = Math.max(0, job.start - site.now());
  if (ahead < shift - shown() * PAST || ahead > shift + shown() * 0.8) show(shown(), Math.max(0, ahead - shown() * 0.3));
}

/** Goes to the job that the address names, once that is listed. */
function followAddress() {
  const job = view.sought && allListed() && site.schedulers.flatMap((each) => each.jobs).find((each) => isNamed(each, view.chosen));
  if (!job) return;
  view.sought = false;
  reveal(job);
}

/** @param {import("./site.js").Scheduler} cluster */
function laneName(cluster) {
  const { name, health, upkeep } = cluster.told;
  const [nodes, down] = [cluster.total("nodes"), cluster.total("down")];
  const slices = (health.classes ?? []).reduce((sum, each) => sum + (each.attributes?.slices ? (each.nodes ?? 0) : 0), 0);
  const lines = cluster instanceof Remote ? [nodes ? `partner, ${format.count(nodes, "node")}` : "partner", "only this site's pieces"] : [
    `${format.number(cluster.total("busy"))} of ${format.number(nodes)} busy`,
    slices ? `${slices === nodes ? "all" : format.number(slices)} are slices` : "",
    `${format.number(health.queued ?? 0)} queued`,
  ];
  const out = [down && `${format.number(down)} down`, upkeep.drained && `${format.number(upkeep.drained)} drained`].filter(Boolean);
  if (!cluster.heard) return el("li", "", el("b", "", name), el("span", "bad", cluster.trouble || "unknown"));
  return el("li", slices ? "sliced" : "", el("b", "", name), ...lines.map((line) => el("span", "", line)), el("span", "warn", out.join(", ")));
}

export function renderTimeline() {
  span ||= fittingSpan();
  followAddress();
  const from = site.now() + shift - shown() * PAST;
  fill(byId("lane-names"), ...allClusters().map(laneName));
  [...byId("spans").children].forEach((button, i) => button.setAttribute("aria-pressed", `${SPANS[i] === shown() && !shift}`));
  frame = new Frame(canvas, { lanes: lanesUntil(from + shown()), from, span: shown(), chosen: (job) => isNamed(job, view.chosen), matches });
  frame.paint();
  byId("away").hidden = !shift;
  fill(byId("shown"), `${format.day(from)} ${format.clock(from, false)} to ${format.day(from + shown())} ${format.clock(from + shown(), false)}`);
  renderTip();
}

function renderTip() {
  const { left, top } = canvas.getBoundingClientRect();
  const box = pointer && frame?.boxAt(pointer.clientX - left, pointer.clientY - top);
  tip.hidden = !box;
  canvas.classList.toggle("pointing", Boolean(box?.span.of.job));
  if (!pointer || !box) return;
  const { job, limit = 0, label } = box.span.of;
  const lines = job
    ? [[labelOf(job), job.user, (job.from.current ? "" : "was ") + stateOf(job), ...(job.marks ?? [])].join(" · "),
      `${job.where} · ${format.start(job)} for ${format.duration(limit)}`, job.reason]
    : (box.span.of.lines ?? []);
  fill(tip, el("b", "", label), ...lines.map((line) => el("div", "", line)));
  tip.style.left = `${Math.min(pointer.clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${pointer.clientY + 14}px`;
}

for (const each of SPANS) {
  const button = el("button", "", format.duration(each));
  button.onclick = () => show(each, 0);
  byId("spans").append(button);
}
canvas.onpointerdown = (event) => {
  dragged = 0;
  canvas.setPointerCapture(event.pointerId);
};
canvas.onpointermove = (event) => {
  pointer = event.buttons ? undefined : event;
  renderTip();
  if (pointer) return;
  dragged += Math.abs(event.movementX);
  if (dragged > 3) show(shown(), shift - (event.movementX / canvas.clientWidth) * shown());
};
canvas.onpointerleave = () => {
  pointer = undefined;
  renderTip();
};
canvas.onclick = (event) => {
  const job = frame?.boxAt(event.offsetX, event.offsetY)?.span.of.job;
  if (dragged <= 3) choose(job ? labelOf(job) : "");
};
byId("now").onclick = () => show(shown(), 0);
canvas.onwheel = (event) => {
  if (!event.ctrlKey) return;
  event.preventDefault();
  zoom(Math.exp(event.deltaY / 300), event.offsetX / canvas.clientWidth);
};
canvas.onkeydown = (event) => {
  /** @type {Record<string, (() => void) | undefined>} */
  const actions = {
    ArrowLeft: () => show(shown(), shift - shown() / 8),
    ArrowRight: () => show(shown(), shift + shown() / 8),
    "+": () => zoom(1 / 1.5, PAST),
    "=": () => zoom(1 / 1.5, PAST),
    "-": () => zoom(1.5, PAST),
    0: () => show(shown(), 0),
  };
  const action = actions[event.key];
  if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
  event.preventDefault();
  action();
};
