// Turns the site's jobs into lanes of boxes.

import { pack } from "./pack.js";
import { labelOf, piecesOf, site } from "./site.js";

/**
 * @typedef {import("./site.js").Job} Job
 * @typedef {{kind: string, job?: Job, label: string}} Subject
 * @typedef {import("./pack.js").Span<Subject>} Span
 * @typedef {import("./pack.js").Box<Subject>} Box
 * @typedef {{cluster: import("./site.js").Scheduler, nodes: number, boxes: Box[], key: string}} Lane
 */

/** Leaves out the pieces that have ended. @param {Job} job @param {string} cluster */
function nodesOn(job, cluster) {
  return piecesOf(job).reduce((sum, { name, nodes }, i) => (name === cluster && !job.ends?.[i] ? sum + nodes : sum), 0);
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
    const nodes = nodesOn(job, cluster.told.name);
    if (!nodes) continue;
    const whole = job.from !== cluster;
    const kind = whole && job.state === "running" ? "coupled" : job.state;
    spans.push({ from: job.start, until: Math.max(job.start + job.limit, now + 0.001), nodes, whole, of: { kind, job, label: job.name || labelOf(job) } });
  }
  for (const { name, reason, count, from, until } of cluster.told.upkeep.windows ?? []) {
    const label = reason ? `${name}: ${reason}` : name;
    spans.push({ from, until, nodes: count, whole: true, of: { kind: "maintenance", label } });
  }
  return spans;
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
    const key = JSON.stringify([reach, nodes, cluster.listed.version, parent.listed.version, cluster.told.upkeep.windows]);
    if (lanes[i]?.key === key) return lanes[i];
    const listed = cluster.listed.at ? cluster.listed.at + site.offset : site.now();
    return { cluster, nodes, key, boxes: nodes ? pack(spansOf(cluster, site.now() + 1.1 * reach, listed), nodes, listed) : [] };
  });
  return lanes;
}
