// Draws api/dashboard. Text from the fleet enters the page only through textContent.
'use strict';

const POLL_INTERVAL_MS = 2000;
const STAGES = ['legacy', 'expanded', 'switched', 'committed', 'contracted', 'unconfirmed', 'unmanaged'];
// Indexed by a matrix cell's digit. The last is for a sender that is connected to no controller.
const CELL_COLORS = ['idle', 'old', 'new', 'both', 'fallback', 'unreachable', 'unknown'];
const [IDLE, , , , FALLBACK, UNREACHABLE, UNKNOWN] = CELL_COLORS.keys();
// The boundaries of more racks than this are not drawn.
const MAX_RACK_COUNT = 100;
const ZOOM_HOST_COUNT = 20;
// The axes, in CSS pixels.
const MIN_RACK_LABEL_WIDTH = 46;
const MIN_HOST_LABEL_WIDTH = 58;
const LABEL_FONT = '11px system-ui, sans-serif';
const LABEL_PADDING = 4;
// Of the canvas's shorter side.
const MAX_LABEL_SHARE = 0.2;
const STAGE_STRIP_WIDTH = 8;
const LINE_HEIGHT = 11;
const MAX_ROW_COUNT = 200;
const PATH_BLOCKER_REASONS = ['blocked_path', 'unreachable'];

let data = null;
let updateTime = null;
// Hosts are numbered in the order of their racks and names.
// The first row and column while zoomed in, else null.
let zoomOrigin = null;
// The row and column of the pair under the pointer or the keyboard's cursor, or null.
let selection = null;
// Ends the pause between two requests.
let endPause = () => {};

const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const formatCount = (count) => count.toLocaleString('en-US');
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
const formatTime = (date) => `${date.toISOString().slice(0, 19).replace('T', ' ')} UTC`;
const formatRange = (lowest, highest) => (lowest === highest ? lowest : `${lowest} to ${highest}`);
const getStage = (index) => STAGES[data.stages[index]];
const clamp = (value, lowest, highest) => Math.max(lowest, Math.min(value, highest));
const getKindLabel = (kind) => ['no traffic', data.old_format, data.new_format, 'both',
  `fallback to ${getFallbackFormat()}`, 'losing frames', 'no report'][kind];

// After a rollback, the pairs on which the old format is blocked keep the new one.
function getFallbackFormat() {
  const formats = [data.old_format, data.new_format].filter((format) =>
    data.status.path_findings.some(({summary}) => summary.endsWith(`fell back to ${format}`)));
  return formats.join(' or ') || data.old_format;
}

function createElement(tag, text = '') {
  const element = document.createElement(tag);
  element.textContent = text;
  return element;
}

// Leaves equal content in place, which keeps the reader's text selection and a screen reader quiet.
function replaceContent(id, ...children) {
  const element = getElement(id);
  if (children.map((child) => child.outerHTML).join('') === element.innerHTML) return;
  const focusedText = element.querySelector('button:focus')?.textContent;
  element.replaceChildren(...children);
  [...element.querySelectorAll('button')].find((button) => button.textContent === focusedText)
      ?.focus({preventScroll: true});
}

function drawLegend(id, entries) {
  replaceContent(id, ...entries.map(([color, text]) => {
    const item = createElement('li', text);
    item.prepend(createElement('span'));
    item.firstChild.style.background = getColor(color);
    return item;
  }));
}

// Without etcd, this controller learns nothing from the other replicas' hosts.
const describeEmptyList = () => (data.status.is_store_available ? 'None' : 'Unknown while etcd is unavailable');
const describeEmptySearch = (id) => (getElement(id).value.trim() ? 'No match' : describeEmptyList());

// A cell is a string or an element.
function drawTable(id, rows, {totalCount = rows.length, headings = [], emptyText = describeEmptyList(),
  endText = ''} = {}) {
  const table = createElement('table');
  if (headings.length > 0) {
    table.createTHead().insertRow().append(...headings.map((text) => createElement('th', text)));
  }
  const body = table.createTBody();
  for (const cells of rows.slice(0, MAX_ROW_COUNT)) {
    const row = body.insertRow();
    cells.forEach((cell) => row.insertCell().append(cell));
  }
  getElement(`${id}-count`).textContent = totalCount > 0 ? `(${formatCount(totalCount)})` : '';
  const omittedCount = totalCount - body.rows.length;
  const note = createElement('p', totalCount === 0 ? emptyText : endText);
  if (omittedCount > 0) note.textContent = `and ${formatCount(omittedCount)} more`;
  note.className = 'note';
  replaceContent(id, table, note);
}

function drawWarnings(warnings) {
  replaceContent('warnings', ...warnings.filter(Boolean).map((text) => createElement('p', text)));
}

function drawSummary(status) {
  getElement('summary').textContent = [
    `stage ${formatRange(status.stage, status.highest_stage)}, ` +
        `target ${formatRange(status.lowest_target, status.highest_target)}` +
        (status.is_finalized ? ', finalized' : ''),
    `${formatCount(status.connected_host_count)} of ${formatCount(status.host_count)} hosts connected`,
    formatQuantity(status.network_count, 'network'),
    formatQuantity(status.vm_count, 'VM'),
    `revision ${status.revision}`,
  ].join(' · ');
  getElement('updated').textContent = `Last update ${formatTime(updateTime)}`;
  const lostCount = data.lost_pair_count;
  drawWarnings([
    !status.is_store_available && `etcd is unavailable. This is the last known state. ${status.store_error}`,
    status.is_recovering && 'The store was restored. Stages are being read back from the hosts.',
    status.is_inventory_stale && 'The store was restored. Apply the current inventory file.',
    lostCount > 0 && `Host pairs that lose every frame: ${formatCount(lostCount)}.`,
    needsRolloutBanner(status) && `Rollout ${status.rollout.state}: ${status.rollout.reason}`,
  ]);
}

// An abort needs attention only until the hosts have returned.
function needsRolloutBanner({rollout, is_settled: isSettled}) {
  return rollout.state === 'paused' || (rollout.state === 'aborted' && !isSettled);
}

function drawStages(status) {
  const counts = STAGES.map((stage, digit) => [stage, data.stages.split(digit).length - 1]);
  replaceContent('stage-bar', ...counts.filter(([, count]) => count > 0).map(([stage, count]) => {
    const segment = createElement('div');
    Object.assign(segment.style, {flex: count, background: getColor(stage)});
    return segment;
  }));
  drawLegend('stages', counts.map(([stage, count]) => [stage, `${stage} ${formatCount(count)}`]));
  const rollout = status.rollout;
  getElement('rollout').textContent = rollout.wave_count === 0 ? '' :
    `Rollout to ${rollout.target} ${rollout.state}: wave ${rollout.wave_number} of ${rollout.wave_count} ` +
    `(${rollout.wave_name}), baked ${Math.floor(rollout.baked_ms / 1000)} of ${rollout.bake_ms / 1000} s` +
    (rollout.reason && !needsRolloutBanner(status) ? `; ${rollout.reason}` : '');
}

function drawAdoption({adoption, fast_path_share: share}) {
  const laterCount = adoption.adoptable_count - adoption.due_count;
  getElement('adoption').textContent = [
    adoption.adopted_count > 0 && `Adopted hosts: ${formatCount(adoption.adopted_count)}`,
    adoption.due_count > 0 && `Being adopted in this wave: ${formatCount(adoption.due_count)}`,
    laterCount > 0 && `Not yet adopted: ${formatCount(laterCount)}`,
    share && `Frames of adopted hosts on the fast path: ${share}`,
  ].filter(Boolean).join(' · ');
}

const countOmitted = (field) => data.status_counts[field] - data.status[field].length;

function drawProblems(status) {
  const rows = [
    ...status.path_findings.map(({symptom, summary}) => [symptom === 'fallback' ? symptom : 'loss', summary]),
    // The path check also tests pairs and formats that carry no traffic.
    ...status.blockers.filter(({reason}) => PATH_BLOCKER_REASONS.includes(reason))
        .map(({detail}) => ['path check', detail]),
    ...status.absent_hosts.map((name) => ['absent', `${name} is down or cut off from the controllers`]),
    ...data.host_errors.rows.map((text) => ['error', text]),
    ...status.bad_paths.map((path) => [`${path.cause} path`,
      `${path.source} → ${path.destination}, ${path.format} from source port ${path.source_port}` +
      (path.path_mtu ? `, MTU ${path.path_mtu}` : '')]),
  ];
  const omittedCount = countOmitted('path_findings') + countOmitted('absent_hosts') +
      data.host_errors.count - data.host_errors.rows.length + status.bad_path_count - status.bad_paths.length;
  drawTable('problems', rows, {totalCount: rows.length + omittedCount});
}

function drawLists({status, events, narrow_paths: paths, mtu_reductions: reductions, ...counts}) {
  const currentBlockers = [...status.blockers, ...status.move_blockers];
  const isWaiting = currentBlockers.length > 0;
  const blockers = isWaiting ? currentBlockers : status.next_stage_blockers;
  getElement('blockers-title').textContent =
    isWaiting || !status.next_stage ? 'Blockers' : `Blockers of the next stage, ${status.next_stage}`;
  drawTable('blockers', blockers.map(({host, reason, detail}) => [host, reason, detail]), {
    totalCount: blockers.length +
        (isWaiting ? countOmitted('blockers') + countOmitted('move_blockers') : countOmitted('next_stage_blockers')),
  });
  drawTable('mtu-problems', [
    ...paths.rows.map((path) => [`${path.source} → ${path.destination}`, `the path carries only ${path.path_mtu} bytes`]),
    ...reductions.map((network) => [
      `network ${network.network}`,
      `${data.new_format} lowers ${network.vm} from ${network.current_mtu} to ${network.reduced_mtu}; ` +
      `needs underlay MTU ${network.required_underlay_mtu}`]),
  ], {totalCount: paths.count + counts.mtu_reduction_count});
  drawTable('events', events.map((event) => [formatTime(new Date(event.time)),
    event.count > 1 ? `${event.action}, the last of ${formatCount(event.count)}` : event.action,
    event.actor === 'controller' ? event.detail : `${event.actor}: ${event.detail}`]).reverse(),
  {endText: counts.may_have_earlier_events ? 'overlayctl audit lists earlier events.' : ''});
}

function drawPairs({rows, count}) {
  drawTable('pairs', rows.map(([pair, kind]) => [pair, getKindLabel(kind)]),
      {totalCount: count, emptyText: describeEmptySearch('pair-search')});
}

function drawHosts({rows, count}) {
  drawTable('hosts', rows.map(({cells: [name, ...cells]}) => [createElement('button', name), ...cells]), {
    totalCount: count,
    headings: ['Host', 'Rack', 'Address', 'Connection', 'Stage', 'Pending target', 'Fast path', 'Build', 'Error'],
    emptyText: describeEmptySearch('host-search'),
  });
}

// Merges the consecutive blocks of each rack.
function listRacks(blocks) {
  const racks = [];
  for (const block of blocks) {
    if (racks.at(-1)?.rack === block.rack) racks.at(-1).end = block.end; else racks.push({...block});
  }
  return racks;
}

// Returns the rows' and the columns' axis, each with its blocks, its racks and its scale.
function getView() {
  const canvas = getElement('matrix');
  const {rows, columns} = data.matrix;
  const hostCount = rows.length > 0 ? rows.at(-1).end - rows[0].first : 0;
  const hasRacks = [...rows, ...columns].some((block) => block.rack);
  const hasHostLabels = hostCount <= ZOOM_HOST_COUNT || !hasRacks;
  const context = canvas.getContext('2d');
  context.font = LABEL_FONT;
  const maxLabelWidth = Math.floor(MAX_LABEL_SHARE * Math.min(canvas.clientWidth, canvas.clientHeight));
  const measureLabels = (field, minWidth) => clamp(LABEL_PADDING + Math.ceil(Math.max(
      ...[...rows, ...columns].map((block) => context.measureText(block[field]).width))), minWidth, maxLabelWidth);
  const rackLabelWidth = hasRacks ? measureLabels('rack', MIN_RACK_LABEL_WIDTH) : 0;
  const hostLabelWidth = hasHostLabels ? measureLabels('name', MIN_HOST_LABEL_WIDTH) : 0;
  const margin = rackLabelWidth + hostLabelWidth + STAGE_STRIP_WIDTH;
  const makeAxis = (blocks, length) => {
    const first = blocks[0]?.first ?? 0;
    const hostSize = (length - margin) / hostCount;
    return {
      first,
      end: first + hostCount,
      blocks,
      racks: listRacks(blocks),
      getEdge: (index) => Math.round(margin + (index - first) * hostSize),
      getIndex: (offset) => first + Math.floor((offset - margin) / hostSize),
    };
  };
  return {
    isZoomed: hostCount < data.stages.length,
    hasHostLabels,
    rackLabelWidth,
    hostLabelWidth,
    margin,
    rows: makeAxis(rows, canvas.clientHeight),
    columns: makeAxis(columns, canvas.clientWidth),
  };
}

// Names usually differ at their end, so that part stays.
function shortenLabel(context, text, width) {
  let label = text;
  for (let start = 1; context.measureText(label).width > width && start < text.length; ++start) {
    label = `…${text.slice(start)}`;
  }
  return label;
}

// Draws the racks, names and stages left of the rows, or, turned by a quarter, above the columns.
function drawAxis(context, view, axis) {
  const direction = axis === view.columns ? -1 : 1;
  const stripStart = view.margin - STAGE_STRIP_WIDTH;
  const stageColors = Object.fromEntries(STAGES.map((stage) => [stage, getColor(stage)]));
  const drawLabels = (runs, field, right, width) => {
    let freeOffset = 0;
    for (const run of runs) {
      const middle = (axis.getEdge(run.first) + axis.getEdge(run.end)) / 2;
      if (middle >= freeOffset) {
        context.fillText(shortenLabel(context, run[field], width - LABEL_PADDING), right - 3, direction * middle);
        freeOffset = middle + LINE_HEIGHT;
      }
    }
  };
  context.save();
  context.rotate(direction < 0 ? Math.PI / 2 : 0);
  for (let index = axis.first; index < axis.end; ++index) {
    context.fillStyle = stageColors[getStage(index)];
    const size = Math.max(1, axis.getEdge(index + 1) - axis.getEdge(index));
    context.fillRect(stripStart, direction * axis.getEdge(index), STAGE_STRIP_WIDTH - 2, direction * size);
  }
  Object.assign(context, {font: LABEL_FONT, textAlign: 'right', textBaseline: 'middle'});
  context.fillStyle = getColor('text');
  drawLabels(axis.racks, 'rack', view.rackLabelWidth, view.rackLabelWidth);
  context.fillStyle = getColor('muted');
  if (view.hasHostLabels) drawLabels(axis.blocks, 'name', stripStart, view.hostLabelWidth);
  context.fillStyle = '#0004';
  if (axis.racks.length <= MAX_RACK_COUNT) {
    const length = Math.max(context.canvas.clientWidth, context.canvas.clientHeight);
    axis.racks.slice(1).forEach((rack) => context.fillRect(
        view.hasHostLabels ? 0 : stripStart, direction * axis.getEdge(rack.first), length, direction));
  }
  context.restore();
}

// Returns the blocks of the selected pair, or null if it is out of view.
function findSelectedBlocks(view) {
  const findBlock = (axis, index) => axis.blocks.find((block) => block.first <= index && index < block.end);
  const blocks = selection && [findBlock(view.rows, selection.row), findBlock(view.columns, selection.column)];
  return blocks?.every(Boolean) ? blocks : null;
}

function getRectangle(view, sources, destinations) {
  const [left, top] = [view.columns.getEdge(destinations.first), view.rows.getEdge(sources.first)];
  return [left, top, Math.max(1, view.columns.getEdge(destinations.end) - left),
    Math.max(1, view.rows.getEdge(sources.end) - top)];
}

function describeBlocks(sources, destinations) {
  const describeBlock = ({first, end, rack, name, last_name: lastName}) =>
    (rack ? `${rack}/` : '') + (end - first === 1 ? `${name} (${getStage(first)})` : `${name}…${lastName}`);
  const {rows, columns, cells} = data.matrix;
  const kind = cells[rows.indexOf(sources)][columns.indexOf(destinations)];
  return `${describeBlock(sources)} → ${describeBlock(destinations)}: ${getKindLabel(kind)}`;
}

function drawMatrix() {
  const canvas = getElement('matrix');
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  const view = getView();
  const colors = CELL_COLORS.map(getColor);
  const cells = view.rows.blocks.flatMap((sources, row) => view.columns.blocks.map((destinations, column) =>
    [Number(data.matrix.cells[row][column]), getRectangle(view, sources, destinations)]));
  // Failing cells come last, because cells under a pixel wide cover each other.
  const isFailing = ([kind]) => Number(kind === FALLBACK || kind === UNREACHABLE);
  for (const [kind, [left, top, width, height]] of cells.sort((first, second) => isFailing(first) - isFailing(second))) {
    const gap = Math.min(width, height) > 9 ? 1 : 0;
    context.fillStyle = colors[kind];
    context.fillRect(left + gap, top + gap, width - gap, height - gap);
  }
  drawAxis(context, view, view.rows);
  drawAxis(context, view, view.columns);

  const blocks = findSelectedBlocks(view);
  if (blocks) {
    Object.assign(context, {strokeStyle: getColor('text'), lineWidth: 2});
    context.strokeRect(...getRectangle(view, ...blocks));
  }
  const description = blocks ? describeBlocks(...blocks) : '';
  if (getElement('cell').textContent !== description) getElement('cell').textContent = description;
  const blockSize = data.matrix.block_size;
  getElement('matrix-range').textContent = 'Rows send, columns receive.' +
    (blockSize > 1 ? ` A cell is up to ${blockSize} × ${blockSize} hosts.` : '') +
    (!view.isZoomed && data.stages.length > ZOOM_HOST_COUNT ? ' Click or press Enter to zoom.' : '');
  getElement('zoom-out').hidden = !view.isZoomed;
}

function drawMatrixLegend() {
  drawLegend('formats', data.matrix.pair_counts.map((count, kind) =>
    [CELL_COLORS[kind], getKindLabel(kind) + (kind === IDLE || kind === UNKNOWN ? '' : ` ${formatCount(count)}`)]));
}

function selectPair(pair) {
  const getKey = () => JSON.stringify(findSelectedBlocks(getView()));
  const previousKey = getKey();
  selection = pair;
  if (getKey() !== previousKey) drawMatrix();
}

function selectPairAtPointer(event) {
  const view = getView();
  selectPair({row: view.rows.getIndex(event.offsetY), column: view.columns.getIndex(event.offsetX)});
}

function zoomToSelection() {
  if (selection && data.stages.length > ZOOM_HOST_COUNT) {
    zoomOrigin = {row: selection.row - ZOOM_HOST_COUNT / 2, column: selection.column - ZOOM_HOST_COUNT / 2};
    endPause();
  }
  drawMatrix();
}

function zoomOut() {
  zoomOrigin = null;
  endPause();
}

function handleMatrixKey(event) {
  const steps = {ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1]}[event.key];
  if (event.key === 'Enter') {
    const {rows, columns} = getView();
    selection ??= {row: rows.first, column: columns.first};
    zoomToSelection();
  }
  if (event.key === 'Escape') zoomOut();
  if (!steps || data.stages.length === 0) return;
  event.preventDefault();
  const view = getView();
  const blocks = findSelectedBlocks(view);
  const [row, column] = blocks ?
    blocks.map(({first, end}, axis) => clamp([first - 1, first, end][steps[axis] + 1], 0, data.stages.length - 1)) :
    [view.rows.first, view.columns.first];
  selection = {row, column};
  if (findSelectedBlocks(view)) drawMatrix(); else zoomToSelection();
}

function showHostInMatrix(event) {
  if (event.target.tagName !== 'BUTTON') return;
  const {index} = data.hosts.rows.find(({cells}) => cells[0] === event.target.textContent);
  // A host sends nothing to itself, so this selects its pair with a neighbor.
  selection = {row: index, column: index + 1 < data.stages.length ? index + 1 : Math.max(0, index - 1)};
  zoomToSelection();
  getElement('matrix').focus({preventScroll: true});
  getElement('matrix-panel').scrollIntoView();
}

// `response` is undefined if none arrived.
function describeFailure(response, error) {
  if (!response) return `The controller does not answer (${error.message}).`;
  if (response.status === 401) return 'The controller refuses the password. Reload the page, and enter the content of dashboard.token.';
  return `The controller's answer cannot be shown (${error.message}).`;
}

const formatQuery = () => String(new URLSearchParams(
    {...zoomOrigin, pair_search: getElement('pair-search').value, host_search: getElement('host-search').value}));

async function refreshPage(query) {
  let response;
  try {
    // location.origin has no user:password part, which fetch() would refuse.
    response = await fetch(new URL(`api/dashboard?${query}`, location.origin + location.pathname),
        {headers: {'X-Requested-With': 'fetch'}, signal: AbortSignal.timeout(10000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    data = await response.json();
    updateTime = new Date();
    drawSummary(data.status);
    drawStages(data.status);
    drawAdoption(data);
    drawProblems(data.status);
    drawLists(data);
    drawPairs(data.failing_pairs);
    drawHosts(data.hosts);
    drawMatrixLegend();
    drawMatrix();
  } catch (error) {
    drawWarnings([`${describeFailure(response, error)} This page is out of date.`]);
  }
}

// One request runs at a time, so typing into a search field does not load the controller.
async function pollController() {
  for (;;) {
    const query = formatQuery();
    await refreshPage(query);
    if (query !== formatQuery()) continue;
    await new Promise((resolve) => {
      endPause = resolve;
      setTimeout(resolve, POLL_INTERVAL_MS);
    });
  }
}

for (const [target, type, listener] of [
  [getElement('matrix'), 'mousemove', selectPairAtPointer],
  [getElement('matrix'), 'mouseleave', () => selectPair(null)],
  [getElement('matrix'), 'click', (event) => {
    selectPairAtPointer(event);
    if (findSelectedBlocks(getView())) zoomToSelection();
  }],
  [getElement('matrix'), 'keydown', handleMatrixKey],
  [getElement('zoom-out'), 'click', zoomOut],
  [getElement('pair-search'), 'input', () => endPause()],
  [getElement('host-search'), 'input', () => endPause()],
  [getElement('hosts'), 'click', showHostInMatrix],
  [window, 'resize', drawMatrix],
]) {
  target.addEventListener(type, (event) => data && listener(event));
}
pollController();
