// Draws api/dashboard. Text from the fleet enters the page only through textContent.
'use strict';

const POLL_INTERVAL_MS = 2000;
const STAGES = ['legacy', 'expanded', 'switched', 'committed', 'contracted', 'unconfirmed', 'unmanaged'];
// Indexed by a matrix cell's digit. The last is for a sender that is connected to no controller.
const CELL_COLORS = ['idle', 'old', 'new', 'both', 'fallback', 'unreachable', 'unknown'];
const [IDLE, OLD, NEW, BOTH, FALLBACK, UNREACHABLE, UNKNOWN] = CELL_COLORS.keys();
// More hosts than this are grouped into blocks, so that a cell stays several pixels wide.
const MAX_CELL_COUNT = 100;
const ZOOM_HOST_COUNT = 20;
// The axes, in CSS pixels.
const RACK_LABEL_WIDTH = 46;
const HOST_LABEL_WIDTH = 58;
const STAGE_STRIP_WIDTH = 8;
const LINE_HEIGHT = 11;
const MAX_ROW_COUNT = 200;
const PATH_BLOCKER_REASONS = ['blocked_path', 'unreachable'];

let data = null;
let updateTime = null;
// data.status.hosts, ordered by rack and name. Each also has its `index` in the matrix.
let hosts = [];
// The first row and column in `hosts` while zoomed in, else null.
let zoomOrigin = null;
// The indexes in `hosts` of the pair under the pointer or the keyboard's cursor, or null.
let selection = null;

const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const formatCount = (count) => count.toLocaleString('en-US');
const formatTime = (date) => `${date.toISOString().slice(0, 19).replace('T', ' ')} UTC`;
const formatRange = (lowest, highest) => (lowest === highest ? lowest : `${lowest} to ${highest}`);
const getStage = (host) => (host.is_managed ? host.confirmed_stage || 'unconfirmed' : 'unmanaged');
const clamp = (value, lowest, highest) => Math.max(lowest, Math.min(value, highest));
const getKindLabel = (kind) => ['no traffic', data.old_format, data.new_format, 'both',
  `fallback to ${data.old_format}`, 'losing frames', 'no report'][kind];

function getKind(source, destination) {
  return source.is_connected ? Number(data.matrix[source.index][destination.index] ?? IDLE) : UNKNOWN;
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
function drawTable(id, rows, {totalCount = rows.length, headings = [], emptyText = describeEmptyList()} = {}) {
  const table = createElement('table');
  if (headings.length > 0) {
    table.createTHead().insertRow().append(...headings.map((text) => createElement('th', text)));
  }
  const body = table.createTBody();
  for (const cells of rows.slice(0, MAX_ROW_COUNT)) {
    const row = body.insertRow();
    cells.forEach((cell) => row.insertCell().append(cell));
  }
  const omittedCount = totalCount - body.rows.length;
  const note = createElement('p', totalCount === 0 ? emptyText : '');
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
    `${formatCount(status.network_count)} networks`,
    `${formatCount(status.vm_count)} VMs`,
    `revision ${status.revision}`,
  ].join(' · ');
  getElement('updated').textContent = `Last update ${formatTime(updateTime)}`;
  const lostCount = status.path_findings.filter((finding) => finding.symptom !== 'fallback')
      .reduce((total, finding) => total + finding.pair_count, 0);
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
  const counts = STAGES.map((stage) => [stage, hosts.filter((host) => getStage(host) === stage).length]);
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

function drawProblems(status) {
  const rows = [
    ...status.path_findings.map(({symptom, summary}) => [symptom === 'fallback' ? symptom : 'loss', summary]),
    // The path check also tests pairs and formats that carry no traffic.
    ...status.blockers.filter(({reason}) => PATH_BLOCKER_REASONS.includes(reason))
        .map(({detail}) => ['path check', detail]),
    ...status.absent_hosts.map((name) => ['absent', `${name} is down or cut off from the controllers`]),
    ...hosts.filter((host) => host.error).map((host) => ['error', `${host.name}: ${host.error}`]),
    ...status.bad_paths.map((path) => [`${path.cause} path`,
      `${path.source} → ${path.destination}, ${path.format} from source port ${path.source_port}` +
      (path.path_mtu ? `, MTU ${path.path_mtu}` : '')]),
  ];
  drawTable('problems', rows, {totalCount: rows.length + status.bad_path_count - status.bad_paths.length});
}

function drawLists({status, events, narrow_paths: paths, mtu_reductions: reductions, ...counts}) {
  const currentBlockers = [...status.blockers, ...status.move_blockers];
  const isWaiting = currentBlockers.length > 0;
  const blockers = isWaiting ? currentBlockers : status.next_stage_blockers;
  getElement('blockers-title').textContent =
    isWaiting || !status.next_stage ? 'Blockers' : `Blockers of the next stage, ${status.next_stage}`;
  drawTable('blockers', blockers.map(({host, reason, detail}) => [host, reason, detail]));
  drawTable('mtu-problems', [
    ...paths.map((path) => [`${path.source} → ${path.destination}`, `the path carries only ${path.path_mtu} bytes`]),
    ...reductions.map((network) => [
      `network ${network.network}`,
      `${data.new_format} lowers ${network.vm} from ${network.current_mtu} to ${network.reduced_mtu}; ` +
      `needs underlay MTU ${network.required_underlay_mtu}`]),
  ], {totalCount: counts.narrow_path_count + counts.mtu_reduction_count});
  drawTable('events', events.map((event) => [formatTime(new Date(event.time)), event.action,
    event.actor === 'controller' ? event.detail : `${event.actor}: ${event.detail}`]).reverse());
}

// Returns a function that tells whether a text has every word of the search field.
function makeMatcher(id) {
  const words = getElement(id).value.toLowerCase().split(/\s+/).filter(Boolean);
  return (text) => words.every((word) => text.toLowerCase().includes(word));
}

function drawPairs() {
  const isMatch = makeMatcher('pair-search');
  const names = hosts.map((host) => host.name + (host.rack ? ` (${host.rack})` : ''));
  const rows = [];
  for (const kind of [UNREACHABLE, FALLBACK]) {
    hosts.forEach((source, row) => {
      if (!data.matrix[source.index].includes(kind)) return;
      hosts.forEach((destination, column) => {
        if (getKind(source, destination) !== kind) return;
        const pair = `${names[row]} → ${names[column]}`;
        if (isMatch(pair)) rows.push([pair, getKindLabel(kind)]);
      });
    });
  }
  drawTable('pairs', rows, {emptyText: describeEmptySearch('pair-search')});
}

function describeHost(host) {
  const connection = host.is_connected ? 'connected' : 'absent';
  const unmanagedKind = host.is_exempt ? 'exempt' : 'unmanaged';
  const stage = host.confirmed_stage || `unconfirmed: ${formatRange(host.lowest_stage, host.highest_stage)}`;
  return [host.name, host.rack, host.address, host.is_managed ? connection : unmanagedKind,
    host.is_managed ? stage : '', host.is_managed && host.target !== host.confirmed_stage ? `→ ${host.target}` : '',
    [host.software_version, ...host.formats].join(' '), host.error];
}

function drawHosts() {
  const isMatch = makeMatcher('host-search');
  const rows = hosts.map(describeHost).filter((cells) => isMatch(cells.join(' ')));
  drawTable('hosts', rows.slice(0, MAX_ROW_COUNT).map(([name, ...cells]) => [createElement('button', name), ...cells]), {
    totalCount: rows.length,
    headings: ['Host', 'Rack', 'Address', 'Connection', 'Stage', 'Pending target', 'Build', 'Error'],
    emptyText: describeEmptySearch('host-search'),
  });
}

// Splits the hosts from `first` to `end` into runs of at most `maxSize` hosts of one rack.
function splitHosts(first, end, maxSize) {
  const runs = [];
  for (let index = first; index < end; ++index) {
    const last = runs.at(-1);
    if (last && last.end - last.first < maxSize && hosts[last.first].rack === hosts[index].rack) {
      ++last.end;
    } else {
      runs.push({first: index, end: index + 1});
    }
  }
  return runs;
}

// Returns the rows' and the columns' axis, each with its blocks, its racks and its scale.
function getView() {
  const canvas = getElement('matrix');
  const hostCount = zoomOrigin ? Math.min(ZOOM_HOST_COUNT, hosts.length) : hosts.length;
  const blockSize = Math.max(1, Math.ceil(hostCount / MAX_CELL_COUNT));
  const hasHostLabels = hostCount <= ZOOM_HOST_COUNT || hosts.every((host) => !host.rack);
  const margin = (hosts.some((host) => host.rack) ? RACK_LABEL_WIDTH : 0) +
      (hasHostLabels ? HOST_LABEL_WIDTH : 0) + STAGE_STRIP_WIDTH;
  const makeAxis = (origin, length) => {
    const first = clamp(origin, 0, hosts.length - hostCount);
    const hostSize = (length - margin) / hostCount;
    return {
      first,
      end: first + hostCount,
      blocks: splitHosts(first, first + hostCount, blockSize),
      racks: splitHosts(first, first + hostCount, Infinity),
      getEdge: (index) => Math.round(margin + (index - first) * hostSize),
      getIndex: (offset) => first + Math.floor((offset - margin) / hostSize),
    };
  };
  return {
    blockSize,
    hasHostLabels,
    margin,
    rows: makeAxis(zoomOrigin?.row ?? 0, canvas.clientHeight),
    columns: makeAxis(zoomOrigin?.column ?? 0, canvas.clientWidth),
  };
}

// Returns the number of pairs of each kind between two runs of hosts.
function countPairs(sources, destinations) {
  const counts = CELL_COLORS.map(() => 0);
  for (let row = sources.first; row < sources.end; ++row) {
    for (let column = destinations.first; column < destinations.end; ++column) {
      counts[getKind(hosts[row], hosts[column])] += 1;
    }
  }
  return counts;
}

// One failing pair colors its whole block.
function selectKind(counts) {
  return [UNREACHABLE, FALLBACK, BOTH].find((kind) => counts[kind] > 0) ??
      ((counts[OLD] > 0 ? OLD : IDLE) | (counts[NEW] > 0 ? NEW : IDLE) || (counts[UNKNOWN] > 0 ? UNKNOWN : IDLE));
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
        context.fillText(hosts[run.first][field], right - 3, direction * middle, width - 4);
        freeOffset = middle + LINE_HEIGHT;
      }
    }
  };
  context.save();
  context.rotate(direction < 0 ? Math.PI / 2 : 0);
  for (let index = axis.first; index < axis.end; ++index) {
    context.fillStyle = stageColors[getStage(hosts[index])];
    const size = Math.max(1, axis.getEdge(index + 1) - axis.getEdge(index));
    context.fillRect(stripStart, direction * axis.getEdge(index), STAGE_STRIP_WIDTH - 2, direction * size);
  }
  Object.assign(context, {font: '11px system-ui, sans-serif', textAlign: 'right', textBaseline: 'middle'});
  context.fillStyle = getColor('text');
  drawLabels(axis.racks, 'rack', RACK_LABEL_WIDTH, RACK_LABEL_WIDTH);
  context.fillStyle = getColor('muted');
  if (view.hasHostLabels) drawLabels(axis.blocks, 'name', stripStart, HOST_LABEL_WIDTH);
  context.fillStyle = '#0004';
  if (axis.racks.length <= MAX_CELL_COUNT) {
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
  const describeRun = ({first, end}) => (hosts[first].rack ? `${hosts[first].rack}/` : '') + (end - first === 1 ?
    `${hosts[first].name} (${getStage(hosts[first])})` : `${hosts[first].name}…${hosts[end - 1].name}`);
  const counts = countPairs(sources, destinations);
  const isOnePair = counts.reduce((total, count) => total + count) === 1;
  const kinds = counts.flatMap((count, kind) => (count === 0 ? [] : [(isOnePair ? '' : `${count} `) + getKindLabel(kind)]));
  return `${describeRun(sources)} → ${describeRun(destinations)}: ${kinds.join(', ')}`;
}

function drawMatrix() {
  const canvas = getElement('matrix');
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  const view = getView();
  const colors = CELL_COLORS.map(getColor);
  const cells = view.rows.blocks.flatMap((sources) => view.columns.blocks.map((destinations) =>
    [selectKind(countPairs(sources, destinations)), getRectangle(view, sources, destinations)]));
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
  getElement('matrix-range').textContent = 'Rows send, columns receive.' +
    (view.blockSize > 1 ? ` A cell is up to ${view.blockSize} × ${view.blockSize} hosts.` : '') +
    (!zoomOrigin && hosts.length > ZOOM_HOST_COUNT ? ' Click or press Enter to zoom.' : '');
  getElement('zoom-out').hidden = !zoomOrigin;
}

function drawMatrixLegend() {
  const allHosts = {first: 0, end: hosts.length};
  drawLegend('formats', countPairs(allHosts, allHosts).map((count, kind) =>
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
  if (selection && hosts.length > ZOOM_HOST_COUNT) {
    zoomOrigin = {row: selection.row - ZOOM_HOST_COUNT / 2, column: selection.column - ZOOM_HOST_COUNT / 2};
  }
  drawMatrix();
}

function zoomOut() {
  zoomOrigin = null;
  drawMatrix();
}

function handleMatrixKey(event) {
  const steps = {ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1]}[event.key];
  if (event.key === 'Enter') zoomToSelection();
  if (event.key === 'Escape') zoomOut();
  if (!steps || hosts.length === 0) return;
  event.preventDefault();
  const view = getView();
  const blocks = findSelectedBlocks(view);
  const [row, column] = blocks ?
    blocks.map(({first, end}, axis) => clamp([first - 1, first, end][steps[axis] + 1], 0, hosts.length - 1)) :
    [view.rows.first, view.columns.first];
  selection = {row, column};
  if (findSelectedBlocks(view)) drawMatrix(); else zoomToSelection();
}

function showHostInMatrix(event) {
  if (event.target.tagName !== 'BUTTON') return;
  const index = hosts.findIndex((host) => host.name === event.target.textContent);
  selection = {row: index, column: index};
  zoomToSelection();
  getElement('matrix').focus();
}

// `response` is undefined if none arrived.
function describeFailure(response, error) {
  if (!response) return `The controller does not answer (${error.message}).`;
  if (response.status === 401) return 'The controller refuses the password. Reload the page, and enter the content of dashboard.token.';
  return `The controller's answer cannot be shown (${error.message}).`;
}

async function refreshPage() {
  let response;
  try {
    // location.origin has no user:password part, which fetch() would refuse.
    response = await fetch(new URL('api/dashboard', location.origin + location.pathname),
        {headers: {'X-Requested-With': 'fetch'}, signal: AbortSignal.timeout(10000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    data = await response.json();
    updateTime = new Date();
    const collator = new Intl.Collator('en', {numeric: true});
    hosts = data.status.hosts.map((host, index) => ({...host, index})).sort((left, right) =>
      collator.compare(left.rack, right.rack) || collator.compare(left.name, right.name));
    drawSummary(data.status);
    drawStages(data.status);
    drawProblems(data.status);
    drawLists(data);
    drawPairs();
    drawHosts();
    drawMatrixLegend();
    drawMatrix();
  } catch (error) {
    drawWarnings([`${describeFailure(response, error)} This page is out of date.`]);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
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
  [getElement('pair-search'), 'input', drawPairs],
  [getElement('host-search'), 'input', drawHosts],
  [getElement('hosts'), 'click', showHostInMatrix],
  [window, 'resize', drawMatrix],
]) {
  target.addEventListener(type, (event) => data && listener(event));
}
refreshPage();
