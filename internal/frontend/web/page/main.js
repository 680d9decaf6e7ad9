import { byId } from "./dom.js";
import { renderHealth } from "./health.js";
import { renderJob } from "./job.js";
import { renderQueue } from "./queue.js";
import { follow } from "./site.js";
import { renderTimeline } from "./timeline.js";
import { choose, redraw, renderers } from "./view.js";

renderers.push(renderHealth, renderJob, renderQueue, renderTimeline);
follow(redraw);

// Data ages even while a poll hangs.
setInterval(redraw, 1000);
document.addEventListener("visibilitychange", redraw);
addEventListener("resize", redraw);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redraw);

addEventListener("keydown", (event) => {
  const search = byId("search");
  if (event.key === "Escape") choose("");
  if (event.key === "/" && event.target !== search) {
    event.preventDefault();
    search.focus();
  }
});
