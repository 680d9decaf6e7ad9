// Turns the site's jobs into lanes of boxes.

import * as format from "./format.js";
import { pack } from "./pack.js";
import { allClusters, isWorkflow, labelOf, piecesOf, site } from "./site.js";

/**
 * @typedef {import("./site.js").Job} Job
 * @typedef {{kind: string, job?: Job, limit?: number, lines?: string[], label: string}} Subject
 * @typedef {import("./pack.js").Span<Subject>} Span
 * @typedef {import("./pack.js").Box<Subject>} Box
 * @typedef {{cluster: import("./site.js").Scheduler, nodes: number, boxes: Box[], key: string}} Lane
 */

/** Returns a job's nodes on a cluster, by their limits. It leaves out the pieces that have ended. @param {Job} job @param {string} cluster */
function nodesOn(job, cluster) {
  /** @type {Map<number, number>} */
  const found = new Map();
  piecesOf(job).forEach(({ name, nodes, limit }, i) => name === cluster && !job.ends?.[i] && found.set(limit, (found.get(limit) ?? 0) + nodes));
  return found;
}

/**
 * Returns what is left to draw, beside some jobs, of spans that follow each other. A job keeps its nodes.
 * @param {Span[]} closed @param {Span[]} jobs @param {number} height
 */
function beside(closed, jobs, height) {
  /** @type {Span[]} */
  const spans = [];
  const changes = closed.length ? jobs.flatMap(({ from, until, nodes }) => [[from, nodes], [until, -nodes]]).sort(([a], [b]) => a - b) : [];
  let [next, used] = [0, 0];
  for (const closure of closed) {
    const { of } = closure;
    for (let from = closure.from; from < closure.until;) {
      for (; changes[next]?.[0] <= from; next++) used += changes[next][1];
      const [last, nodes, until] = [spans.at(-1), Math.min(closure.nodes, height - used), Math.min(changes[next]?.[0] ?? Infinity, closure.until)];
      if (last?.of === of && last.nodes === nodes) last.until = until;
      else spans.push({ from, until, nodes, whole: true, of });
      from = until;
    }
  }
  return spans.filter(({ nodes }) => nodes > 0);
}

/** @param {{from: number, until: number}} times */
const period = ({ from, until }) => `${format.time(from)} to ${format.time(until)}`;

/** @param {import("./site.js").Closure} closure @returns {Span} */
function windowOf(closure) {
  const { from, until, count, label } = closure;
  return { from, until, nodes: count, whole: true, of: { kind: "maintenance", label, lines: [`Maintenance of ${format.count(count, "node")}`, period(closure)] } };
}

/**
 * Returns a reservation's slots on a cluster, less the nodes that its own jobs have.
 * @param {import("./site.js").Reservation} reservation @param {string} cluster @param {Span[]} jobs @param {number} until
 */
function idleSlots({ name, account, where, slots }, cluster, jobs, until) {
  const nodes = piecesOf({ where, limit: 0 }).reduce((sum, piece) => sum + (piece.name === cluster ? piece.nodes : 0), 0);
  const kept = slots.filter((slot) => nodes && slot.from < until).map((slot) => ({
    ...slot, nodes, whole: true, of: { kind: "reservation", label: name, lines: [`${where}, reserved for ${account}`, period(slot), slot.lack] },
  }));
  return beside(kept, jobs.filter(({ of }) => of.job?.reservation === name), nodes);
}

/**
 * A waiting workflow is left out, since it holds no nodes.
 * @param {import("./site.js").Scheduler} cluster @param {number} until @param {number} now
 */
function spansOf(cluster, until, now) {
  /** @type {Span[]} */
  const spans = [];
  for (const job of cluster.jobs.concat(site.schedulers[0].jobs)) {
    if (!job.start || job.start > until || job.state === "waiting") continue;
    const state = job.stopping ? "running" : job.state;
    const kind = isWorkflow(job) && state === "running" ? "coupled" : state;
    const whole = isWorkflow(job) || job.state === "promised";
    for (const [limit, nodes] of nodesOn(job, cluster.told.name)) {
      spans.push({ from: job.start, until: Math.max(job.stopping ? 0 : job.start + limit, now + 0.001), nodes, whole, of: { kind, job, limit, label: job.name || labelOf(job) } });
    }
  }
  const reserved = (site.schedulers[0].told.upkeep.reserved ?? []).map((each) => idleSlots(each, cluster.told.name, spans, until));
  return [(cluster.told.upkeep.closed ?? []).map(windowOf), ...reserved].reduce((all, kept) => all.concat(beside(kept, all, cluster.total("nodes"))), spans);
}

/** @type {Lane[]} */
let lanes = [];

/**
 * Returns a lane for each cluster, laid out at least until a time. A lane is
 * packed again only when what it shows has changed.
 * @param {number} until
 */
export function lanesUntil(until) {
  const [parent] = site.schedulers;
  const reach = 2 ** Math.ceil(Math.log2(Math.max(1, until - site.now())));
  lanes = allClusters().map((cluster, i) => {
    const nodes = cluster.total("nodes");
    const key = JSON.stringify([cluster.told.name, reach, nodes, cluster.listed.version, parent.listed.version, cluster.told.upkeep.closed]);
    if (lanes[i]?.key === key) return { ...lanes[i], cluster };
    const listed = cluster.listed.at ? cluster.listed.at + site.offset : site.now();
    const spans = spansOf(cluster, site.now() + 1.1 * reach, listed);
    // A partner's Slurm does not tell its size.
    const height = nodes || spans.reduce((sum, span) => sum + span.nodes, 0);
    return { cluster, nodes: height, key, boxes: pack(spans, height, listed) };
  });
  return lanes;
}
