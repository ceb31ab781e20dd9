// Measures how long the disks of the members take to sync etcd's log. No result affects safety.
#pragma once

#include <map>

#include "metadata/etcd_client.h"

namespace snapknn::metadata {

// By client endpoint. An etcd that could not be measured has no entry.
using SyncDurations = std::map<std::string, Duration>;

// Appends a log entry without effect through `cluster`, and returns the mean duration of the next syncs of
// each etcd in `endpoints`. One that finishes no sync within `max_duration` of the commit gets that value.
// `options.timeout` covers each call. This function throws nothing.
Task<SyncDurations> MeasureSyncDurations(Runtime& runtime, EtcdClient& cluster,
                                         std::vector<std::string> endpoints, boost::asio::ssl::context* tls,
                                         Duration max_duration, EtcdCallOptions options);

}  // namespace snapknn::metadata
