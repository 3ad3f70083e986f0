// Draws api/dashboard. Text from the fleet enters the page only through textContent.
'use strict';

const POLL_INTERVAL_MS = 2000;
const STAGES = ['legacy', 'expanded', 'switched', 'committed', 'contracted', 'unmanaged'];
// Indexed by a matrix cell's digit.
const CELL_KINDS = [
  {color: 'idle', label: 'no traffic'},
  {color: 'vxlan', label: 'VXLAN'},
  {color: 'geneve', label: 'Geneve'},
  {color: 'both', label: 'both'},
  {color: 'fallback', label: 'fallback to VXLAN'},
];
const [IDLE, VXLAN, GENEVE, BOTH, FALLBACK] = CELL_KINDS.keys();
// More hosts than this are grouped into blocks, so that a cell stays several pixels wide.
const MAX_CELL_COUNT = 100;
const MAX_LABEL_COUNT = 25;
const ZOOM_HOST_COUNT = 25;
const AXIS_WIDTH = 190;
const STAGE_STRIP_WIDTH = 14;
const MAX_ROW_COUNT = 200;

let data = null;
// Indexes into data.status.hosts, ordered by rack and name.
let hostOrder = [];
// The first row and column in hostOrder while zoomed in, else null.
let zoomOrigin = null;

const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const formatCount = (count) => count.toLocaleString('en-US');
const getStage = (host) => (host.is_managed ? host.lowest_stage : 'unmanaged');
const getHost = (position) => data.status.hosts[hostOrder[position]];

function createElement(tag, text = '') {
  const element = document.createElement(tag);
  element.textContent = text;
  return element;
}

function drawLegend(id, entries) {
  getElement(id).replaceChildren(...entries.map(([color, text]) => {
    const item = createElement('li', text);
    item.prepend(createElement('span'));
    item.firstChild.style.background = getColor(color);
    return item;
  }));
}

function drawTable(id, rows, totalCount, emptyText) {
  const table = createElement('table');
  for (const cells of rows.slice(0, MAX_ROW_COUNT)) {
    table.insertRow().append(...cells.map((text) => createElement('td', text)));
  }
  const omittedCount = totalCount - table.rows.length;
  const note = omittedCount > 0 ? `and ${formatCount(omittedCount)} more` : '';
  getElement(id).replaceChildren(table, createElement('p', totalCount === 0 ? emptyText : note));
}

function drawWarnings(warnings) {
  getElement('warnings').replaceChildren(...warnings.map((text) => createElement('p', text)));
}

function drawSummary(status) {
  getElement('summary').textContent = [
    `stage ${status.stage}, target ${status.target}${status.is_finalized ? ', finalized' : ''}`,
    `${formatCount(status.connected_host_count)} of ${formatCount(status.host_count)} hosts connected`,
    `${formatCount(status.network_count)} networks`,
    `${formatCount(status.vm_count)} VMs`,
    `revision ${status.revision}`,
  ].join(' · ');
  drawWarnings([
    !status.is_store_available && 'etcd is unavailable. This is the last known state.',
    status.is_recovering && 'The store was restored. Stages are being read back from the hosts.',
    status.is_inventory_stale && 'The store was restored. Apply the current inventory file.',
    status.rollout.reason && `Rollout ${status.rollout.state}: ${status.rollout.reason}`,
  ].filter(Boolean));
}

function drawStages(status) {
  const counts = STAGES.map((stage) => [stage, status.hosts.filter((host) => getStage(host) === stage).length]);
  getElement('stage-bar').replaceChildren(...counts.filter(([, count]) => count > 0).map(([stage, count]) => {
    const segment = createElement('div');
    Object.assign(segment.style, {flex: count, background: getColor(stage)});
    return segment;
  }));
  drawLegend('stages', counts.map(([stage, count]) => [stage, `${stage} ${formatCount(count)}`]));
  const rollout = status.rollout;
  getElement('rollout').textContent = rollout.wave_count === 0 ? '' :
    `Rollout to ${rollout.target} ${rollout.state}: wave ${rollout.wave_number} of ${rollout.wave_count} ` +
    `(${rollout.wave_name}), baked ${Math.floor(rollout.baked_ms / 1000)} of ${rollout.bake_ms / 1000} s`;
}

function drawLists({status, events, narrow_paths: paths, mtu_reductions: reductions, ...counts}) {
  const currentBlockers = [...status.blockers, ...status.move_blockers];
  const isWaiting = currentBlockers.length > 0;
  const blockers = isWaiting ? currentBlockers : status.next_stage_blockers;
  getElement('blockers-title').textContent =
    isWaiting || !status.next_stage ? 'Blockers' : `Blockers of the next stage, ${status.next_stage}`;
  drawTable('blockers', blockers.map(({host, reason, detail}) => [host, reason, detail]), blockers.length, 'None');
  drawTable('mtu-problems', [
    ...paths.map((path) => [`${path.source} → ${path.destination}`, `the path carries only ${path.path_mtu} bytes`]),
    ...reductions.map((network) => [
      `network ${network.network}`,
      `Geneve lowers ${network.vm} from ${network.current_mtu} to ${network.reduced_mtu}; ` +
      `needs underlay MTU ${network.required_underlay_mtu}`]),
  ], counts.narrow_path_count + counts.mtu_reduction_count, 'None');
  const eventRows = events.map((event) => [event.time.slice(5, 19).replace('T', ' '), event.action,
    event.actor === 'controller' ? event.detail : `${event.actor}: ${event.detail}`]);
  drawTable('events', eventRows.reverse(), events.length, 'None');
}

function getView() {
  const hostCount = zoomOrigin ? Math.min(ZOOM_HOST_COUNT, hostOrder.length) : hostOrder.length;
  const blockSize = Math.max(1, Math.ceil(hostCount / MAX_CELL_COUNT));
  const clamp = (start) => Math.max(0, Math.min(start, hostOrder.length - hostCount));
  const cellCount = Math.ceil(hostCount / blockSize);
  return {
    firstRow: clamp(zoomOrigin?.row ?? 0),
    firstColumn: clamp(zoomOrigin?.column ?? 0),
    hostCount,
    blockSize,
    cellCount,
    cellSize: (getElement('matrix').width - AXIS_WIDTH) / Math.max(1, cellCount),
  };
}

// Returns the number of pairs of each kind in the square of `size` hosts at (row, column).
function countPairs(row, column, size) {
  const counts = CELL_KINDS.map(() => 0);
  const destinations = hostOrder.slice(column, column + size);
  for (const source of hostOrder.slice(row, row + size)) {
    for (const destination of destinations) {
      counts[data.matrix[source][destination] ?? IDLE] += 1;
    }
  }
  return counts;
}

// One fallback colors its whole block.
function selectKind(counts) {
  if (counts[FALLBACK] > 0) return FALLBACK;
  if (counts[BOTH] > 0) return BOTH;
  return (counts[VXLAN] > 0 ? VXLAN : IDLE) | (counts[GENEVE] > 0 ? GENEVE : IDLE);
}

// Draws the stage strip and the names left of the rows, or, turned by a quarter, above the columns.
function drawAxis(context, view, isColumnAxis) {
  const hostSize = view.cellSize / view.blockSize;
  const labelStep = Math.ceil(view.cellCount / MAX_LABEL_COUNT) * view.blockSize;
  const stageColors = Object.fromEntries(STAGES.map((stage) => [stage, getColor(stage)]));
  const stripStart = AXIS_WIDTH - STAGE_STRIP_WIDTH - 6;
  const direction = isColumnAxis ? -1 : 1;
  context.save();
  context.rotate(isColumnAxis ? Math.PI / 2 : 0);
  Object.assign(context, {font: '22px system-ui, sans-serif', textAlign: 'right', textBaseline: 'middle'});
  for (let offset = 0; offset < view.hostCount; ++offset) {
    const host = getHost((isColumnAxis ? view.firstColumn : view.firstRow) + offset);
    const position = Math.floor(AXIS_WIDTH + offset * hostSize);
    context.fillStyle = stageColors[getStage(host)];
    context.fillRect(stripStart, direction * position, STAGE_STRIP_WIDTH, direction * (Math.ceil(hostSize) + 1));
    if (offset % labelStep === 0) {
      context.fillStyle = getColor('muted');
      context.fillText(host.name, stripStart - 8, direction * (position + view.cellSize / 2), stripStart - 10);
    }
  }
  context.restore();
}

function drawMatrix() {
  const canvas = getElement('matrix');
  const context = canvas.getContext('2d');
  const view = getView();
  context.clearRect(0, 0, canvas.width, canvas.height);
  const colors = CELL_KINDS.map((kind) => getColor(kind.color));
  const getEdge = (index) => Math.round(AXIS_WIDTH + index * view.cellSize);
  for (let row = 0; row < view.cellCount; ++row) {
    for (let column = 0; column < view.cellCount; ++column) {
      context.fillStyle = colors[selectKind(countPairs(
          view.firstRow + row * view.blockSize, view.firstColumn + column * view.blockSize, view.blockSize))];
      const gap = view.cellSize > 20 ? 2 : 0;
      context.fillRect(getEdge(column), getEdge(row), getEdge(column + 1) - getEdge(column) - gap,
          getEdge(row + 1) - getEdge(row) - gap);
    }
  }
  drawAxis(context, view, false);
  drawAxis(context, view, true);

  const totals = countPairs(0, 0, hostOrder.length);
  drawLegend('formats', CELL_KINDS.map((kind, index) =>
    [kind.color, index === IDLE ? kind.label : `${kind.label} ${formatCount(totals[index])}`]));
  const canZoom = !zoomOrigin && hostOrder.length > ZOOM_HOST_COUNT;
  getElement('matrix-range').textContent = 'Rows send, columns receive.' +
    (view.blockSize > 1 ? ` A cell is ${view.blockSize} × ${view.blockSize} hosts.` : '') +
    (canZoom ? ' Click to zoom.' : '');
  getElement('zoom-out').hidden = !zoomOrigin;
}

// Returns the first hosts of the cell under the pointer, or null.
function findCell(event) {
  const canvas = getElement('matrix');
  const view = getView();
  const [row, column] = [event.offsetY, event.offsetX].map((offset) =>
    Math.floor((offset * canvas.width / canvas.clientWidth - AXIS_WIDTH) / view.cellSize));
  if (Math.min(row, column) < 0 || Math.max(row, column) >= view.cellCount) return null;
  return {row: view.firstRow + row * view.blockSize, column: view.firstColumn + column * view.blockSize};
}

function describeCell(event) {
  const cell = findCell(event);
  if (!cell) {
    getElement('cell').textContent = '';
    return;
  }
  const size = getView().blockSize;
  const describeHosts = (first) => size === 1 ? `${getHost(first).name} (${getStage(getHost(first))})` :
    `${getHost(first).name}…${getHost(Math.min(first + size, hostOrder.length) - 1).name}`;
  const kinds = countPairs(cell.row, cell.column, size).flatMap((count, kind) =>
    count === 0 ? [] : [size === 1 ? CELL_KINDS[kind].label : `${count} ${CELL_KINDS[kind].label}`]);
  getElement('cell').textContent = `${describeHosts(cell.row)} → ${describeHosts(cell.column)}: ${kinds.join(', ')}`;
}

function zoomIn(event) {
  const cell = findCell(event);
  if (cell && hostOrder.length > ZOOM_HOST_COUNT) {
    const margin = Math.max(0, Math.floor((ZOOM_HOST_COUNT - getView().blockSize) / 2));
    zoomOrigin = {row: cell.row - margin, column: cell.column - margin};
    drawMatrix();
    describeCell(event);
  }
}

async function refreshPage() {
  try {
    // location.origin has no user:password part, which fetch() would refuse.
    const response = await fetch(new URL('api/dashboard', location.origin + location.pathname),
        {signal: AbortSignal.timeout(10000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    data = await response.json();
    const hosts = data.status.hosts;
    const collator = new Intl.Collator('en', {numeric: true});
    hostOrder = [...hosts.keys()].sort((left, right) =>
      collator.compare(hosts[left].rack, hosts[right].rack) || collator.compare(hosts[left].name, hosts[right].name));
    drawSummary(data.status);
    drawStages(data.status);
    drawLists(data);
    drawMatrix();
  } catch (error) {
    drawWarnings([`The controller does not answer (${error.message}). This page is out of date.`]);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement('matrix').addEventListener('mousemove', describeCell);
getElement('matrix').addEventListener('click', zoomIn);
getElement('zoom-out').addEventListener('click', () => {
  zoomOrigin = null;
  drawMatrix();
});
refreshPage();
