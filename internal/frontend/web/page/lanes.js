// Turns the site's jobs into lanes of boxes.

import { pack } from "./pack.js";
import { isWorkflow, labelOf, piecesOf, site } from "./site.js";

/**
 * @typedef {import("./site.js").Job} Job
 * @typedef {{kind: string, job?: Job, limit?: number, closure?: import("./site.js").Closure, label: string}} Subject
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
 * Returns what closures leave to draw beside some jobs. A job that was there first keeps its nodes.
 * @param {import("./site.js").Closure[]} closed @param {Span[]} jobs @param {number} height
 */
function closedSpans(closed, jobs, height) {
  /** @type {Span[]} */
  const spans = [];
  const changes = closed.length ? jobs.flatMap(({ from, until, nodes }) => [[from, nodes], [until, -nodes]]).sort(([a], [b]) => a - b) : [];
  let [next, used] = [0, 0];
  for (const closure of closed) {
    const of = { kind: "maintenance", closure, label: closure.label };
    for (let from = closure.from; from < closure.until;) {
      for (; changes[next]?.[0] <= from; next++) used += changes[next][1];
      const [last, nodes, until] = [spans.at(-1), Math.min(closure.count, height - used), Math.min(changes[next]?.[0] ?? Infinity, closure.until)];
      if (last?.of === of && last.nodes === nodes) last.until = until;
      else spans.push({ from, until, nodes, whole: true, of });
      from = until;
    }
  }
  return spans.filter(({ nodes }) => nodes > 0);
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
    const kind = isWorkflow(job) && job.state === "running" ? "coupled" : job.state;
    const whole = isWorkflow(job) || job.state === "promised";
    for (const [limit, nodes] of nodesOn(job, cluster.told.name)) {
      spans.push({ from: job.start, until: Math.max(job.start + limit, now + 0.001), nodes, whole, of: { kind, job, limit, label: job.name || labelOf(job) } });
    }
  }
  return spans.concat(closedSpans(cluster.told.upkeep.closed ?? [], spans, cluster.total("nodes")));
}

/** @type {Lane[]} */
let lanes = [];

/**
 * Returns a lane for each cluster, laid out at least until a time. A lane is
 * packed again only when what it shows has changed.
 * @param {number} until
 */
export function lanesUntil(until) {
  const [parent, ...clusters] = site.schedulers;
  const reach = 2 ** Math.ceil(Math.log2(Math.max(1, until - site.now())));
  lanes = clusters.map((cluster, i) => {
    const nodes = cluster.total("nodes");
    const key = JSON.stringify([reach, nodes, cluster.listed.version, parent.listed.version, cluster.told.upkeep.closed]);
    if (lanes[i]?.key === key) return lanes[i];
    const listed = cluster.listed.at ? cluster.listed.at + site.offset : site.now();
    return { cluster, nodes, key, boxes: nodes ? pack(spansOf(cluster, site.now() + 1.1 * reach, listed), nodes, listed) : [] };
  });
  return lanes;
}
