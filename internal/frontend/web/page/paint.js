// Draws the lanes on a canvas. Its colours come from the style sheet.

import * as format from "./format.js";
import { site } from "./site.js";

/**
 * @typedef {import("./lanes.js").Lane} Lane
 * @typedef {import("./lanes.js").Box} Box
 * @typedef {import("./site.js").Job} Job
 * @typedef {{x: number, y: number, w: number, h: number, sliver: boolean}} Rect
 * @typedef {{lanes: Lane[], from: number, span: number, chosen: (job: Job) => boolean, matches: (job: Job) => boolean}} Scene
 */

const AXIS = 24;
const GAP = 14;
/** A workflow's piece is drawn at least this tall, however few its nodes. */
const LEAST = 3;
/** A hold is outlined if it is this tall and this wide. */
const OUTLINED = 10;
/** Boxes under a pixel are drawn up to this many in a lane. Among more, their neighbours cover for them. */
const SLIVERS = 500;
const STEPS = [1, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 43200, 86400, 172800, 604800, 2419200];

let ratio = 1;

/** Rounds to the screen's pixels, which keeps thin boxes from blurring into each other. @param {number} at */
const snap = (at) => Math.round(at * ratio) / ratio;

/** One frame. It also answers what is where. */
export class Frame {
  /** @param {HTMLCanvasElement} canvas @param {Scene} scene */
  constructor(canvas, scene) {
    this.scene = scene;
    this.width = canvas.clientWidth;
    this.height = canvas.clientHeight;
    this.pitch = (this.height - AXIS) / scene.lanes.length;
    ratio = devicePixelRatio;
    canvas.width = Math.round(this.width * ratio);
    canvas.height = Math.round(this.height * ratio);
    this.pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.pen.scale(ratio, ratio);
    this.pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
    this.pen.textBaseline = "middle";
    /** @type {Record<string, string>} */
    this.colours = {};
    for (const name of ["running", "pending", "coupled", "promised", "maintenance", "reservation", "unknown", "stale", "lane", "card", "line", "ink", "soft", "bad"]) {
      for (const shade of ["", 0, 1, 2, 3]) {
        canvas.style.color = `color-mix(in srgb, var(--${name}), var(--card) ${Number(shade) * 9}%)`;
        this.colours[name + shade] = getComputedStyle(canvas).color;
      }
    }
  }

  /** @param {number} at */
  x(at) {
    return ((at - this.scene.from) / this.scene.span) * this.width;
  }

  /** @param {number} lane @param {Box} box @returns {Rect} */
  rect(lane, box) {
    const scale = (this.pitch - GAP) / this.scene.lanes[lane].nodes;
    const floor = AXIS + (lane + 1) * this.pitch - GAP;
    const x = Math.max(snap(this.x(box.from)), -2);
    const y = snap(floor - box.high * scale);
    const w = Math.min(snap(this.x(box.until)), this.width + 2) - x;
    const h = snap(floor - box.low * scale) - y;
    const least = box.span.whole ? LEAST : 1;
    return { x, y: Math.min(y, snap(floor) - least), w: Math.max(w, 1), h: Math.max(h, least), sliver: !box.span.whole && !(w && h) };
  }

  /** Finds the box at a point, or within a pixel of it. @param {number} x @param {number} y */
  boxAt(x, y) {
    const lane = Math.floor((y - AXIS + GAP / 2) / this.pitch);
    const pixel = this.scene.span / this.width;
    const at = this.scene.from + x * pixel;
    const near = (this.scene.lanes[lane]?.boxes ?? []).filter((box) => box.from - pixel <= at && at <= box.until + pixel)
      .map((box) => ({ box, r: this.rect(lane, box) }))
      .filter(({ r }) => y >= r.y - 1 && y <= r.y + r.h + 1);
    return (near.findLast(({ box }) => box.span.whole) ?? near.find(({ r }) => y >= r.y && y <= r.y + r.h) ?? near[0])?.box;
  }

  paint() {
    const { pen, colours } = this;
    this.scene.lanes.forEach((lane, i) => this.paintLane(lane, i));
    this.paintAxis();
    this.paintJoins();
    const now = Math.round(this.x(site.now()));
    pen.fillStyle = colours.ink;
    pen.fillRect(now, AXIS - 4, 1, this.height - AXIS - GAP + 8);
    pen.textAlign = "center";
    pen.fillText("now", now, AXIS / 2 - 1);
    this.scene.lanes.forEach((lane, i) => lane.cluster.current || this.paintNotice(lane, i));
  }

  paintAxis() {
    const { pen, colours, scene } = this;
    const step = STEPS.find((each) => (each / scene.span) * this.width >= 80) ?? STEPS[STEPS.length - 1];
    pen.textAlign = "center";
    for (const { at, label } of format.ticks(scene.from, scene.from + scene.span, step)) {
      const x = Math.round(this.x(at));
      pen.fillStyle = colours.soft;
      pen.fillRect(x, AXIS - 4, 1, 4);
      if (Math.abs(x - this.x(site.now())) < 44 || x < 24 || x > this.width - 24) continue;
      pen.fillText(label, x, AXIS / 2 - 1);
    }
  }

  /** @param {Lane} lane @param {number} i */
  paintLane(lane, i) {
    const { pen, colours, scene } = this;
    pen.save();
    pen.beginPath();
    pen.rect(0, snap(AXIS + i * this.pitch), this.width, snap(AXIS + (i + 1) * this.pitch - GAP) - snap(AXIS + i * this.pitch));
    pen.fillStyle = colours.lane;
    pen.fill();
    pen.clip();
    const { current } = lane.cluster;
    /** Boxes overlap by a pixel, so the ones that matter most are drawn last. @type {[Box, Rect, string][][]} */
    const layers = [[], [], []];
    const chosen = [];
    let slivers = 0;
    for (const box of lane.boxes) {
      if (box.until < scene.from || box.from > scene.from + scene.span) continue;
      const r = this.rect(i, box);
      const { job, kind } = box.span.of;
      if (job && scene.chosen(job)) chosen.push(r);
      if (r.sliver && (slivers >= SLIVERS || (job && !scene.matches(job)))) continue;
      if (r.sliver) slivers++;
      if (job && !scene.matches(job)) layers[0].push([box, r, "line"]);
      else layers[box.span.whole ? 2 : 1].push([box, r, current && (!job || job.from.current) ? kind : "stale"]);
    }
    for (const layer of layers) for (const [box, r, kind] of layer) this.paintBox(box, r, kind);
    pen.strokeStyle = colours.ink;
    pen.lineWidth = 1.5;
    for (const r of chosen) pen.strokeRect(r.x, r.y, r.w, r.h);
    pen.restore();
  }

  /** @param {Box} box @param {Rect} r @param {string} kind */
  paintBox(box, r, kind) {
    const { pen, colours } = this;
    // Neighbours differ a little in shade, since most are too thin for a border.
    const shade = box.span.whole || kind === "unknown" ? 0 : Math.imul(box.span.of.job?.id ?? 0, 0x9e3779b1) >>> 30;
    pen.fillStyle = colours[kind + shade];
    pen.fillRect(r.x, r.y, r.w, r.h);
    // An outline is in the colour of running workflows, and would be all that shows of a small box.
    if (kind === "promised" && Math.min(r.w, r.h) >= OUTLINED) {
      pen.strokeStyle = colours.coupled;
      pen.strokeRect(r.x + 0.5, r.y + 0.5, r.w - 1, r.h - 1);
    }
    if (kind === "line" || r.h < 12 || r.w < 44) return;
    pen.save();
    pen.beginPath();
    pen.rect(r.x, r.y, r.w - 4, r.h);
    pen.clip();
    pen.fillStyle = kind === "running" || kind === "coupled" ? colours.card : colours.ink;
    pen.fillText(box.span.of.label, Math.max(r.x, Math.min(this.x(site.now()), r.x + r.w - 80), 0) + 7, r.y + r.h / 2);
    pen.restore();
  }

  /** Joins each workflow's pieces at T. Those that have started are fainter, unless chosen. */
  paintJoins() {
    const { pen, colours, scene } = this;
    /** @type {Map<Job, Map<number, Rect>>} */
    const pieces = new Map();
    scene.lanes.forEach((lane, i) => {
      for (const box of lane.boxes) {
        const { job } = box.span.of;
        if (!job || !box.span.whole || box.from < scene.from) continue;
        const [its, r] = [pieces.get(job) ?? new Map(), this.rect(i, box)];
        if (r.h > (its.get(i)?.h ?? 0)) pieces.set(job, its.set(i, r));
      }
    });
    for (const [job, its] of pieces) {
      const [x, ys] = [this.x(job.start), [...its.values()].map((r) => r.y + r.h / 2)];
      const chosen = scene.chosen(job);
      const bold = chosen || (job.state === "promised" && scene.matches(job));
      pen.globalAlpha = bold ? 1 : scene.matches(job) ? 0.3 : 0.06;
      pen.fillStyle = !job.from.current ? colours.stale : chosen ? colours.ink : colours.coupled;
      pen.strokeStyle = colours.card;
      pen.fillRect(x - (bold ? 0.75 : 0.4), ys[0], bold ? 1.5 : 0.8, ys[ys.length - 1] - ys[0]);
      pen.save();
      if (job.state === "promised" && job.from.current && !chosen) [pen.fillStyle, pen.strokeStyle] = [colours.promised, colours.coupled];
      for (const y of ys) {
        pen.beginPath();
        pen.arc(x, y, bold ? 4 : 2, 0, 2 * Math.PI);
        pen.fill();
        if (bold) pen.stroke();
      }
      pen.restore();
      if (chosen) {
        pen.textAlign = "left";
        pen.fillText(`T = ${format.time(job.start)}`, x + 6, AXIS + ([...its.keys()][0] + 1) * this.pitch - GAP / 2 + 0.5);
      }
    }
    pen.globalAlpha = 1;
  }

  /** @param {Lane} lane @param {number} i */
  paintNotice({ cluster }, i) {
    const { pen, colours } = this;
    const what = site.lost ? "Not live" : cluster.trouble.replace(/./, (first) => first.toUpperCase()) || "Waiting for an answer";
    const text = cluster.listed.at ? `${what}. This is how it was at ${format.time(cluster.listed.at + site.offset)}.` : what;
    const y = AXIS + i * this.pitch + (this.pitch - GAP) / 2;
    const w = pen.measureText(text).width + 24;
    pen.fillStyle = site.lost || cluster.trouble ? colours.bad : colours.soft;
    pen.beginPath();
    pen.roundRect((this.width - w) / 2, y - 12, w, 24, 12);
    pen.fill();
    pen.fillStyle = colours.card;
    pen.fillText(text, this.width / 2, y);
  }
}
