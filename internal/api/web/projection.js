// Positions as metres on a plane, which is exact enough within a district.

/** @typedef {import("./geodata.js").Position} Position */

const METRES_PER_DEGREE = 111_195;

/** @param {number} degrees @returns {number} from -180 to 180 */
const wrapLongitude = (degrees) => degrees - 360 * Math.round(degrees / 360);

/** @param {Position} origin @returns {number} */
const getMetresPerDegreeEast = (origin) => Math.cos((origin[1] * Math.PI) / 180) * METRES_PER_DEGREE;

/** @param {Position} origin @param {Position} position @returns {number[]} metres to the east and to the south of origin */
export const projectPosition = (origin, [longitude, latitude]) => [wrapLongitude(longitude - origin[0]) * getMetresPerDegreeEast(origin), (origin[1] - latitude) * METRES_PER_DEGREE];

/** The inverse of projectPosition.
 * @param {Position} origin @param {number[]} point @returns {Position} */
export const unprojectPoint = (origin, [x, y]) => [wrapLongitude(origin[0] + x / getMetresPerDegreeEast(origin)), origin[1] - y / METRES_PER_DEGREE];

/** projectPosition for longitudes and latitudes in turn.
 * @param {Position} origin @param {Float64Array} coordinates @returns {Float32Array} */
export function projectCoordinates(origin, coordinates) {
  const [points, scale] = [new Float32Array(coordinates.length), getMetresPerDegreeEast(origin)];
  for (let index = 0; index < points.length; index += 2) {
    points[index] = wrapLongitude(coordinates[index] - origin[0]) * scale;
    points[index + 1] = (origin[1] - coordinates[index + 1]) * METRES_PER_DEGREE;
  }
  return points;
}

/** @param {number} x @param {number} y @param {number} endX @param {number} endY
 * @returns {{x: number, y: number, distance: number}} the point of the segment that is nearest to (0, 0) */
export function measureSegmentOffset(x, y, endX, endY) {
  const [width, height] = [endX - x, endY - y];
  const fraction = Math.max(0, Math.min(1, -(x * width + y * height) / (width ** 2 + height ** 2) || 0));
  return { x: x + fraction * width, y: y + fraction * height, distance: Math.hypot(x + fraction * width, y + fraction * height) };
}
