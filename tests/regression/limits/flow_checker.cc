// Sends numbered UDP frames between guests, and checks every arrival.
//
// Usage: flow_checker PLAN. It runs until standard input has the line "stop WAIT_MS", and then
// prints one JSON line for each flow. The plan has these lines:
//   tap DESCRIPTOR MAC VNI HOST_ADDRESS    A guest on a TAP device
//   remote MAC VNI HOST_ADDRESS            A guest of a simulated kernel VXLAN host
//   sockets RECEIVER SENDER                The UDP sockets of all simulated hosts
//   flow SOURCE DESTINATION FPS SIZE BURST PORT_COUNT START_S END_S
// DESTINATION is a guest's index, -1 for a broadcast, or -2 for an address that no guest has.
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <fstream>
#include <iostream>
#include <map>
#include <queue>
#include <random>
#include <sstream>
#include <thread>
#include <unordered_map>
#include <vector>

constexpr uint32_t kMagic = 0x4c494d54;
constexpr size_t kPayloadOffset = 42;

struct Guest {
  int descriptor;
  uint8_t mac[6];
  uint32_t vni, host_address;
};
struct Arrivals {
  std::vector<bool> is_received;
  std::vector<int64_t> highest_by_port;
};
struct Flow {
  int source, destination;
  double fps;
  int size, burst, port_count;
  double start_s, end_s;
  std::vector<float> send_times;
  uint64_t write_error_count = 0, duplicate_count = 0, reordered_count = 0, misdelivered_count = 0;
  std::unordered_map<int, Arrivals> arrivals;
  double max_delay_s = 0, max_delay_time = 0;
  std::vector<std::pair<double, double>> duplicate_times, reordered_times;
  std::map<int, float> max_delay_by_second;
};
struct Payload {
  uint32_t magic, flow_index, number;
  float send_time;
};

std::vector<Guest> guests;
std::vector<Flow> flows;
std::multimap<std::pair<uint32_t, uint32_t>, int> remote_guests;
int receive_socket = -1, send_socket = -1;
std::atomic<bool> is_sending = true, is_receiving = true;
const auto start_time = std::chrono::steady_clock::now();

double get_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void send_frame(uint32_t flow_index) {
  Flow& flow = flows[flow_index];
  const Guest& source = guests[flow.source];
  uint8_t buffer[9300] = {8};
  uint8_t* frame = buffer + 8;
  if (flow.destination >= 0) {
    memcpy(frame, guests[flow.destination].mac, 6);
  } else {
    memcpy(frame, flow.destination == -1 ? "\xff\xff\xff\xff\xff\xff" : "\x52\x54\xee\xee\xee\xee",
           6);
  }
  memcpy(frame + 6, source.mac, 6);
  const uint32_t number = flow.send_times.size();
  const uint32_t source_ip = 0x0a000001 + flow.source;
  const uint32_t destination_ip = flow.destination == -1 ? ~0U : 0x0a000001 + flow.destination;
  uint16_t words[15] = {0x0800,
                        0x4500,
                        uint16_t(flow.size - 14),
                        uint16_t(number),
                        0x4000,
                        0x4011,
                        0,
                        uint16_t(source_ip >> 16),
                        uint16_t(source_ip),
                        uint16_t(destination_ip >> 16),
                        uint16_t(destination_ip),
                        uint16_t(1024 + number % flow.port_count),
                        uint16_t(2000 + flow_index),
                        uint16_t(flow.size - 34),
                        0};
  uint32_t sum = 0;
  for (int index = 1; index < 11; ++index) {
    sum += words[index];
  }
  while (sum >> 16) {
    sum = (sum & 0xffff) + (sum >> 16);
  }
  words[6] = ~sum;
  for (uint16_t& word : words) {
    word = htons(word);
  }
  memcpy(frame + 12, words, sizeof words);
  const Payload payload = {kMagic, flow_index, number, float(get_time())};
  memcpy(frame + kPayloadOffset, &payload, sizeof payload);
  ssize_t result;
  if (source.descriptor >= 0) {
    result = write(source.descriptor, frame, flow.size);
  } else {
    const uint32_t vni_field = htonl(source.vni << 8);
    memcpy(buffer + 4, &vni_field, 4);
    sockaddr_in address = {AF_INET, htons(4789), {guests[flow.destination].host_address}};
    iovec vector = {buffer, size_t(flow.size) + 8};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(in_pktinfo))] = {};
    msghdr message = {&address, sizeof address, &vector, 1, control, sizeof control};
    *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    reinterpret_cast<in_pktinfo*>(CMSG_DATA(CMSG_FIRSTHDR(&message)))->ipi_spec_dst.s_addr =
        source.host_address;
    result = sendmsg(send_socket, &message, 0);
  }
  if (result < 0) {
    ++flow.write_error_count;
  } else {
    flow.send_times.push_back(payload.send_time);
  }
}

void run_sender(int thread_index, int thread_count) {
  using Entry = std::pair<double, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::mt19937 random(thread_index);
  std::uniform_real_distribution<double> unit(0, 1);
  for (uint32_t index = 0; index < flows.size(); ++index) {
    if (flows[index].source % thread_count == thread_index) {
      const Flow& flow = flows[index];
      queue.emplace(flow.start_s + (flow.start_s == 0 ? unit(random) * flow.burst / flow.fps : 0),
                    index);
    }
  }
  while (is_sending && !queue.empty()) {
    const auto [time, index] = queue.top();
    const double now = get_time();
    if (time > now) {
      std::this_thread::sleep_for(std::chrono::duration<double>(std::min(time - now, 0.01)));
      continue;
    }
    queue.pop();
    const Flow& flow = flows[index];
    for (int count = 0; count < flow.burst; ++count) {
      send_frame(index);
    }
    const double next = std::max(time, now - 0.05) + (0.5 + unit(random)) * flow.burst / flow.fps;
    if (next < flow.end_s) {
      queue.emplace(next, index);
    }
  }
}

void record_frame(int receiver, const uint8_t* frame, size_t size, double now) {
  Payload payload;
  if (size < kPayloadOffset + sizeof payload) {
    return;
  }
  memcpy(&payload, frame + kPayloadOffset, sizeof payload);
  if (payload.magic != kMagic || payload.flow_index >= flows.size()) {
    return;
  }
  Flow& flow = flows[payload.flow_index];
  if (guests[receiver].vni != guests[flow.source].vni) {
    ++flow.misdelivered_count;
    return;
  }
  // The further addresses of a guest share its descriptor.
  if (flow.destination >= 0 && guests[receiver].descriptor >= 0 &&
      guests[receiver].descriptor == guests[flow.destination].descriptor) {
    receiver = flow.destination;
  }
  // A bridge floods unicast for an address that it has not learned.
  if (flow.destination != -1 && flow.destination != receiver) {
    return;
  }
  Arrivals& arrivals = flow.arrivals[receiver];
  arrivals.highest_by_port.resize(flow.port_count, -1);
  if (arrivals.is_received.size() <= payload.number) {
    arrivals.is_received.resize(2 * payload.number + 64);
  }
  int64_t& highest = arrivals.highest_by_port[payload.number % flow.port_count];
  if (arrivals.is_received[payload.number]) {
    if (++flow.duplicate_count <= 5) {
      flow.duplicate_times.emplace_back(payload.send_time, now);
    }
    return;
  }
  arrivals.is_received[payload.number] = true;
  if (payload.number < highest && ++flow.reordered_count <= 5) {
    flow.reordered_times.emplace_back(payload.send_time, now);
  }
  highest = std::max<int64_t>(highest, payload.number);
  const double delay = now - payload.send_time;
  if (delay > flow.max_delay_s) {
    flow.max_delay_s = delay, flow.max_delay_time = payload.send_time;
  }
  if (delay > 0.1) {
    float& maximum = flow.max_delay_by_second[int(payload.send_time)];
    maximum = std::max<float>(maximum, delay);
  }
}

void read_tunnel_packets() {
  for (int count = 0; count < 1024; ++count) {
    uint8_t buffer[9400];
    iovec vector = {buffer, sizeof buffer};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(in_pktinfo))];
    msghdr message = {nullptr, 0, &vector, 1, control, sizeof control};
    const ssize_t size = recvmsg(receive_socket, &message, MSG_DONTWAIT);
    if (size < 0) {
      return;
    }
    if (size < 22) {
      continue;
    }
    const uint32_t address =
        reinterpret_cast<in_pktinfo*>(CMSG_DATA(CMSG_FIRSTHDR(&message)))->ipi_addr.s_addr;
    const uint32_t vni = buffer[4] << 16 | buffer[5] << 8 | buffer[6];
    for (auto [entry, end] = remote_guests.equal_range({address, vni}); entry != end; ++entry) {
      record_frame(entry->second, buffer + 8, size - 8, get_time());
    }
  }
}

void run_receiver() {
  const int epoll = epoll_create1(0);
  for (uint32_t index = 0; index <= guests.size(); ++index) {
    epoll_event event = {EPOLLIN, {.u32 = index}};
    epoll_ctl(epoll, EPOLL_CTL_ADD,
              index < guests.size() ? guests[index].descriptor : receive_socket, &event);
  }
  while (is_receiving) {
    epoll_event events[64];
    const int event_count = epoll_wait(epoll, events, 64, 20);
    for (int index = 0; index < event_count; ++index) {
      const uint32_t receiver = events[index].data.u32;
      if (receiver == guests.size()) {
        read_tunnel_packets();
        continue;
      }
      uint8_t frame[65600];
      for (ssize_t size, count = 0;
           count < 256 && (size = read(guests[receiver].descriptor, frame, sizeof frame)) > 0;
           ++count) {
        record_frame(receiver, frame, size, get_time());
      }
    }
  }
}

void print_times(const char* key, const std::vector<std::pair<double, double>>& times) {
  printf(", \"%s\": [", key);
  for (size_t index = 0; index < times.size(); ++index) {
    printf("%s[%.3f, %.3f]", index ? ", " : "", times[index].first, times[index].second);
  }
  printf("]");
}

void print_flow(Flow& flow) {
  uint64_t lost_count = 0, expected_count = 0;
  std::vector<bool> is_lost(flow.send_times.size());
  for (int receiver = std::max(flow.destination, 0);
       receiver < (flow.destination == -1 ? int(guests.size()) : flow.destination + 1);
       ++receiver) {
    if (receiver == flow.source || guests[receiver].vni != guests[flow.source].vni) {
      continue;
    }
    std::vector<bool>& is_received = flow.arrivals[receiver].is_received;
    is_received.resize(flow.send_times.size());
    for (size_t number = 0; number < is_received.size(); ++number, ++expected_count) {
      if (!is_received[number]) {
        ++lost_count, is_lost[number] = true;
      }
    }
  }
  std::vector<std::pair<double, double>> loss_intervals, delays;
  for (size_t number = 0; number < is_lost.size(); ++number) {
    const double time = flow.send_times[number];
    if (!is_lost[number]) {
      continue;
    }
    if (!loss_intervals.empty() &&
        (is_lost[number - 1] || time - loss_intervals.back().second < 0.3)) {
      loss_intervals.back().second = time;
    } else {
      loss_intervals.emplace_back(time, time);
    }
  }
  for (const auto& [second, delay] : flow.max_delay_by_second) {
    delays.emplace_back(second, delay);
  }
  printf(
      "{\"sent\": %zu, \"expected\": %lu, \"lost\": %lu, \"duplicated\": %lu, \"reordered\": %lu, "
      "\"misdelivered\": %lu, \"write_errors\": %lu, \"max_delay_s\": %.4f, \"max_delay_time\": "
      "%.3f",
      flow.send_times.size(), expected_count, lost_count, flow.duplicate_count,
      flow.reordered_count, flow.misdelivered_count, flow.write_error_count, flow.max_delay_s,
      flow.max_delay_time);
  print_times("loss_intervals", loss_intervals);
  print_times("duplicate_times", flow.duplicate_times);
  print_times("reordered_times", flow.reordered_times);
  print_times("delays_by_second", delays);
  printf("}\n");
}

int main(int, char** arguments) {
  std::ifstream plan(arguments[1]);
  for (std::string line, kind; std::getline(plan, line);) {
    std::istringstream words(line);
    words >> kind;
    if (kind == "sockets") {
      words >> receive_socket >> send_socket;
    } else if (kind == "flow") {
      Flow& flow = flows.emplace_back();
      words >> flow.source >> flow.destination >> flow.fps >> flow.size >> flow.burst >>
          flow.port_count >> flow.start_s >> flow.end_s;
    } else {
      Guest guest = {-1};
      std::string mac, address;
      if (kind == "tap") {
        words >> guest.descriptor;
      }
      words >> mac >> guest.vni >> address;
      for (int index = 0; index < 6; ++index) {
        guest.mac[index] = std::stoi(mac.substr(3 * index, 2), nullptr, 16);
      }
      guest.host_address = inet_addr(address.c_str());
      if (kind == "remote") {
        remote_guests.insert({{guest.host_address, guest.vni}, int(guests.size())});
      }
      guests.push_back(guest);
    }
  }
  printf("%.6f\n", std::chrono::duration<double>(start_time.time_since_epoch()).count());
  fflush(stdout);
  std::thread receiver(run_receiver), first_sender(run_sender, 0, 2),
      second_sender(run_sender, 1, 2);
  std::string command;
  int wait_ms = 0;
  std::cin >> command >> wait_ms;
  is_sending = false;
  first_sender.join();
  second_sender.join();
  std::this_thread::sleep_for(std::chrono::milliseconds(wait_ms));
  is_receiving = false;
  receiver.join();
  for (Flow& flow : flows) {
    print_flow(flow);
  }
}
