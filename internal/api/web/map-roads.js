// The roads of a district in metres, grouped so that a drawing or a search skips those that are far away.
import { measureSegmentOffset, projectCoordinates } from "./projection.js";

/** @typedef {{left: number, top: number, right: number, bottom: number}} Box in metres */
/** Consecutive sections of one table. Those of a compiled layer are near each other.
 * @typedef {Box & {table: import("./compiled.js").RoadTable, points: Float32Array, first: number, end: number}} RoadGroup */

const GROUP_SIZE = 256;

/** @param {ArrayLike<number>} points x and y in turn @param {number} [first] @param {number} [end] @returns {Box} */
export function computeBox(points, first = 0, end = points.length) {
  const box = { left: Infinity, top: Infinity, right: -Infinity, bottom: -Infinity };
  for (let index = first; index < end; index += 2) {
    box.left = Math.min(box.left, points[index]);
    box.right = Math.max(box.right, points[index]);
    box.top = Math.min(box.top, points[index + 1]);
    box.bottom = Math.max(box.bottom, points[index + 1]);
  }
  return box;
}

/** @param {Box} box @param {Box} other @returns {boolean} */
export const doBoxesOverlap = (box, other) => box.left <= other.right && other.left <= box.right && box.top <= other.bottom && other.top <= box.bottom;

/** @param {import("./compiled.js").RoadTable} table @param {import("./geodata.js").Position} origin @returns {RoadGroup[]} */
export function groupRoads(table, origin) {
  const [points, sectionCount] = [projectCoordinates(origin, table.coordinates), table.isStreet.length];
  return Array.from({ length: Math.ceil(sectionCount / GROUP_SIZE) }, (_, index) => {
    const [first, end] = [index * GROUP_SIZE, Math.min(sectionCount, (index + 1) * GROUP_SIZE)];
    return { ...computeBox(points, table.starts[first], table.starts[end]), table, points, first, end };
  });
}

/** Adds the streets or the paths of group to the context's path, without the bends that are within minStep metres of the last.
 * @param {CanvasRenderingContext2D} context @param {RoadGroup} group @param {number} isStreet 1 or 0 @param {number} minStep @returns {void} */
export function traceRoads(context, { table, points, first, end }, isStreet, minStep) {
  for (let section = first; section < end; section++) {
    if (table.isStreet[section] !== isStreet) continue;
    const last = table.starts[section + 1] - 2;
    let previous = table.starts[section];
    context.moveTo(points[previous], points[previous + 1]);
    for (let index = previous + 2; index <= last; index += 2) {
      if (index < last && Math.abs(points[index] - points[previous]) + Math.abs(points[index + 1] - points[previous + 1]) < minStep) continue;
      context.lineTo(points[index], points[index + 1]);
      previous = index;
    }
  }
}

/** @param {RoadGroup[]} groups @param {number[]} point @param {number} radius in metres @param {boolean} includesPaths
 * @returns {{name: string, point: number[], distance: number} | undefined} the nearest position on a road within radius */
export function findNearestRoad(groups, [x, y], radius, includesPaths) {
  const area = { left: x - radius, top: y - radius, right: x + radius, bottom: y + radius };
  let nearest;
  for (const { table, points, first, end } of groups.filter((group) => doBoxesOverlap(group, area))) {
    for (let section = first; section < end; section++) {
      for (let index = table.starts[section]; index < table.starts[section + 1] - 2 && (includesPaths || table.isStreet[section]); index += 2) {
        const offset = measureSegmentOffset(points[index] - x, points[index + 1] - y, points[index + 2] - x, points[index + 3] - y);
        if (offset.distance <= (nearest?.distance ?? radius)) nearest = { table, section, ...offset };
      }
    }
  }
  return nearest && { name: nearest.table.getName(nearest.section), point: [x + nearest.x, y + nearest.y], distance: nearest.distance };
}

/** @typedef {{name: string, x: number, y: number, angle: number, length: number}} Label at the middle of a segment, in metres */

/** Keeps in labels, for each name, the longest segment of group whose middle is in area.
 * @param {Map<string, Label>} labels @param {RoadGroup} group @param {Box} area @param {number} minLength in metres @returns {void} */
export function collectLabels(labels, { table, points, first, end }, area, minLength) {
  for (let section = first; section < end; section++) {
    for (let index = table.starts[section]; index < table.starts[section + 1] - 2 && table.isStreet[section]; index += 2) {
      const width = points[index + 2] - points[index];
      const height = points[index + 3] - points[index + 1];
      if (width ** 2 + height ** 2 < minLength ** 2) continue;
      const [x, y, length] = [points[index] + width / 2, points[index + 1] + height / 2, Math.hypot(width, height)];
      const name = x > area.left && x < area.right && y > area.top && y < area.bottom && table.getName(section);
      if (name && length > (labels.get(name)?.length ?? 0)) labels.set(name, { name, x, y, angle: Math.atan(height / width), length });
    }
  }
}
