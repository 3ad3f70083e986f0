#include "policy/connection_transfer.h"

#include <algorithm>

#include "policy/frame_judge.h"

namespace overlay::policy {
namespace {

/// Within one tick, TCP's phases only advance in this order.
int get_progress(Phase phase) {
  switch (phase) {
    case Phase::kResumed:
    case Phase::kAuditedFlow:
      return 0;
    case Phase::kOpening:
      return 1;
    case Phase::kFinSent:
    case Phase::kFinReceived:
    case Phase::kAcceptedFlow:
      return 3;
    case Phase::kReset:
    case Phase::kClosed:
      return 4;
    default:
      return 2;
  }
}

}  // namespace

std::vector<ConnectionRecord> export_connections(const ConnectionTable& table, uint64_t now_ns,
                                                 uint32_t first_index, uint32_t end_index) {
  const Ticks now = to_ticks(now_ns);
  std::vector<ConnectionRecord> records;
  for (const uint64_t& word : table.server_ports) {
    if (const uint64_t ports = load_word(word); ports != 0 && first_index == 0) {
      records.push_back({0, ports});
    }
  }
  for (const ConnectionEntry& entry :
       std::span(table.entries).subspan(first_index, end_index - first_index)) {
    const uint64_t word = load_word(entry.word);
    if (word == 0) {
      continue;
    }
    const uint64_t key_fields = word >> ConnectionEntry::kKeyShift;
    const Phase phase = get_phase(word, now);
    const uint64_t addresses = load_word(entry.addresses);
    if (phase > Phase::kReserved &&
        load_word(entry.word) >> ConnectionEntry::kKeyShift == key_fields) {
      records.push_back(
          {make_word(key_fields, phase, std::max<Ticks>(get_age(word, now), 1) - 1), addresses});
    }
  }
  return records;
}

void import_connections(ConnectionTable& table, std::span<const ConnectionRecord> records,
                        uint64_t now_ns) {
  const Ticks now = to_ticks(now_ns);
  for (const ConnectionRecord& record : records) {
    const ConnectionKey key = {record.word >> ConnectionEntry::kKeyShift, record.addresses};
    const Phase phase = get_stored_phase(record.word);
    const Ticks time = (now - record.word) & kTickMask;
    for (uint64_t ports = record.word == 0 ? record.addresses : 0; ports != 0; ports >>= 16) {
      add_server_port(table, ports);
    }
    if ((key.fields >> 40 == 0 && phase != Phase::kAcceptedFlow) || phase <= Phase::kReserved ||
        phase > Phase::kAuditedFlow) {
      continue;
    }
    uint64_t word = 0;
    if (ConnectionEntry* entry = search_entry(table, key, word)) {
      const Phase old_phase = get_phase(word, now);
      const Ticks age = get_age(time, now);
      const Ticks old_age = get_age(word, now);
      // A resumed connection has lost its direction, which the record knows.
      if (old_phase == Phase::kAbsent || old_phase == Phase::kResumed || age < old_age ||
          (age == old_age && get_progress(phase) > get_progress(old_phase))) {
        replace_word(entry->word, word, make_word(key.fields, phase, time));
      }
      continue;
    }
    while (insert_connection(table, key, phase, time, now) == InsertResult::kContended) {
    }
  }
}

void clear_connections(ConnectionTable& table) {
  for (ConnectionEntry& entry : table.entries) {
    store_word(entry.word, 0);
  }
  const auto clear_word = [](uint64_t& word) { store_word(word, 0); };
  std::ranges::for_each(table.server_ports, clear_word);
  std::ranges::for_each(table.spare_datagrams, clear_word);
}

uint32_t sweep_connections(ConnectionTable& table, uint64_t now_ns) {
  const Ticks now = to_ticks(now_ns);
  uint32_t count = 0;
  for (ConnectionEntry& entry : table.entries) {
    const uint64_t word = load_word(entry.word);
    if (get_stored_phase(word) == Phase::kAbsent) {
      continue;
    }
    const Phase phase = get_phase(word, now);
    if (phase == Phase::kAbsent) {
      replace_word(entry.word, word, make_word(word >> ConnectionEntry::kKeyShift, phase, now));
    }
    count += is_opened_by_vm(phase) && phase > Phase::kClosed ? 1 : 0;
  }
  return count;
}

}  // namespace overlay::policy
