// Forwards Ethernet frames between TAP descriptors, and emulates the link between two racks.
//
// Arguments: one DESCRIPTOR:ADDRESS_OCTET:RACK:GROUP for each port. Rack 0 is never impaired.
// Each direction has a rate, one drop-tail FIFO, a fixed delay and independent random loss.
// Commands on stdin, each answered by one line:
//   link RATE_MBIT QUEUE_BYTES QUEUE_PACKETS DELAY_US LOSS_PROBABILITY
//                               (RATE_MBIT 0 is unlimited; a nonzero QUEUE_PACKETS replaces
//                               QUEUE_BYTES)
//   loss-vni VNI                (limits the random loss to tunnel packets with VNI; 0 is every
//   packet) blackout DURATION_MS dead-path PATH_COUNT        (drops 1 of PATH_COUNT ECMP paths; 0
//   repairs it) counters                    (prints and resets each group's counters from rack 1 to
//   rack 2)
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <deque>
#include <random>
#include <vector>

namespace {

constexpr int kGroupCount = 5;
constexpr unsigned kControlVni = 0xFFFFFF;
constexpr int64_t kPeakIntervalNs = 10'000'000;

struct Port {
  int descriptor, octet, rack, group;
};
struct Packet {
  int64_t due_ns;
  int descriptor;
  std::vector<uint8_t> bytes;
};
struct Link {
  int64_t idle_ns = 0;
  std::deque<int64_t> departures_ns;
  std::deque<Packet> packets;
};
struct Counters {
  long offered_bytes, offered_packets, delivered_bytes, queue_drops, random_drops, outage_drops;
  long repeated_packets, control_packets, peak_bytes, interval_bytes, interval_index;
};

std::vector<Port> ports;
Link links[2];
Counters counters[2][kGroupCount];
double rate_mbit, queue_bytes, queue_packets, delay_us, loss_probability;
int64_t blackout_end_ns;
unsigned path_count, loss_vni;
uint64_t path_seed;
std::mt19937_64 generator{std::random_device{}()};

int64_t GetTimeNs() {
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000LL + time.tv_nsec;
}

bool IsOnDeadPath(const uint8_t* frame) {
  if (path_count == 0 || frame[12] != 8 || frame[13] != 0) {
    return false;
  }
  uint64_t hash = path_seed;
  for (int index = 26; index < 38; ++index) {
    hash = (hash ^ frame[index]) * 0x9E3779B97F4A7C15;
    hash ^= hash >> 29;
  }
  return hash % path_count == 0;
}

void ForwardFrame(const Port& source, const Port& destination, const uint8_t* frame, long size) {
  if (source.rack == 0 || destination.rack == 0 || source.rack == destination.rack) {
    (void)!write(destination.descriptor, frame, size);
    return;
  }
  const int64_t now_ns = GetTimeNs();
  Link& link = links[source.rack - 1];
  Counters& count = counters[source.rack - 1][source.group];
  count.offered_bytes += size;
  ++count.offered_packets;
  if (count.interval_index != now_ns / kPeakIntervalNs) {
    count.interval_bytes = 0;
  }
  count.interval_index = now_ns / kPeakIntervalNs;
  count.peak_bytes = std::max(count.peak_bytes, count.interval_bytes += size);
  const int udp_port = size >= 50 && frame[23] == 17 ? frame[36] << 8 | frame[37] : 0;
  const unsigned vni =
      udp_port == 6081 || udp_port == 4789 ? frame[46] << 16 | frame[47] << 8 | frame[48] : 0;
  if (vni == kControlVni) {
    ++count.control_packets;
  } else if (vni != 0 && frame[43] & 0x20) {
    ++count.repeated_packets;
  }
  if (now_ns < blackout_end_ns || IsOnDeadPath(frame)) {
    ++count.outage_drops;
    return;
  }
  if ((loss_vni == 0 || vni == loss_vni) &&
      std::uniform_real_distribution<>()(generator) < loss_probability) {
    ++count.random_drops;
    return;
  }
  link.idle_ns = std::max(link.idle_ns, now_ns);
  if (rate_mbit > 0) {
    while (!link.departures_ns.empty() && link.departures_ns.front() <= now_ns) {
      link.departures_ns.pop_front();
    }
    if (queue_packets > 0 ? link.departures_ns.size() >= queue_packets
                          : (link.idle_ns - now_ns) * rate_mbit / 8000 + size > queue_bytes) {
      ++count.queue_drops;
      return;
    }
    link.idle_ns += size * 8000 / rate_mbit;
    link.departures_ns.push_back(link.idle_ns);
  }
  count.delivered_bytes += size;
  link.packets.push_back(
      {link.idle_ns + int64_t(delay_us * 1000), destination.descriptor, {frame, frame + size}});
}

void RunCommand() {
  char line[256];
  double duration_ms;
  if (!fgets(line, sizeof line, stdin)) {
    _exit(0);
  }
  sscanf(line, "link %lf %lf %lf %lf %lf", &rate_mbit, &queue_bytes, &queue_packets, &delay_us,
         &loss_probability);
  sscanf(line, "loss-vni %u", &loss_vni);
  if (sscanf(line, "dead-path %u", &path_count) == 1) {
    path_seed = generator();
  }
  if (sscanf(line, "blackout %lf", &duration_ms) == 1) {
    blackout_end_ns = GetTimeNs() + duration_ms * 1e6;
  }
  printf("[");
  if (strncmp(line, "counters", 8) == 0) {
    for (int group = 0; group < kGroupCount; ++group) {
      const Counters& count = counters[0][group];
      printf(
          "%s{\"offered_bytes\":%ld,\"offered_packets\":%ld,\"delivered_bytes\":%ld,\"queue_"
          "drops\":%ld,"
          "\"random_drops\":%ld,\"outage_drops\":%ld,\"repeated_packets\":%ld,\"control_packets\":%"
          "ld,"
          "\"peak_bytes_10_ms\":%ld,\"reverse_packets\":%ld}",
          group ? "," : "", count.offered_bytes, count.offered_packets, count.delivered_bytes,
          count.queue_drops, count.random_drops, count.outage_drops, count.repeated_packets,
          count.control_packets, count.peak_bytes, counters[1][group].offered_packets);
    }
    memset(counters, 0, sizeof counters);
  }
  printf("]\n");
  fflush(stdout);
}

}  // namespace

int main(int argument_count, char** arguments) {
  prctl(PR_SET_TIMERSLACK, 1);
  const int poller = epoll_create1(0);
  epoll_event event{EPOLLIN, {.fd = -1}};
  epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event);
  for (int index = 1; index < argument_count; ++index) {
    Port port;
    sscanf(arguments[index], "%d:%d:%d:%d", &port.descriptor, &port.octet, &port.rack, &port.group);
    event.data.fd = ports.size();
    epoll_ctl(poller, EPOLL_CTL_ADD, port.descriptor, &event);
    ports.push_back(port);
  }
  for (;;) {
    int64_t timeout_ns = 1'000'000'000 - 1;
    for (Link& link : links) {
      for (int count = 0;
           count < 32 && !link.packets.empty() && link.packets.front().due_ns <= GetTimeNs();
           ++count) {
        const Packet& packet = link.packets.front();
        (void)!write(packet.descriptor, packet.bytes.data(), packet.bytes.size());
        link.packets.pop_front();
      }
      if (!link.packets.empty()) {
        timeout_ns = std::clamp<int64_t>(link.packets.front().due_ns - GetTimeNs(), 0, timeout_ns);
      }
    }
    const timespec timeout{0, timeout_ns};
    epoll_event events[32];
    const int event_count = epoll_pwait2(poller, events, 32, &timeout, nullptr);
    for (int index = 0; index < event_count; ++index) {
      if (events[index].data.fd < 0) {
        RunCommand();
        continue;
      }
      const Port& source = ports[events[index].data.fd];
      uint8_t frame[2048];
      long size;
      for (int count = 0; count < 32 && (size = read(source.descriptor, frame, sizeof frame)) >= 14;
           ++count) {
        for (const Port& destination : ports) {
          if (&destination != &source && (frame[0] & 1 || frame[5] == destination.octet)) {
            ForwardFrame(source, destination, frame, size);
          }
        }
      }
    }
  }
}
