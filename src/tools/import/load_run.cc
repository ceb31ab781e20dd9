#include "tools/import/load_run.h"

#include <xxhash.h>

#include "protocol/release.h"

namespace snapknn::transfer {

void StartLoadRun(const pb::ClusterStatus& first_status, const ImportPlan& plan, bool is_restore,
                  ImportProgress& progress, client::ClientOptions& options) {
  if (first_status.cluster_version() < kClusterVersion9) return;
  const auto hash_name = [](std::string_view name) { return XXH3_64bits(name.data(), name.size()); };
  pb::AdminRequest::StartLoad request;
  request.set_run_id(hash_name(client::CreateToken()));
  request.set_known_run_count(first_status.load_run_count());
  // A cluster takes only one backup, with whichever flags it is restored.
  for (const std::string& name : is_restore ? std::vector<std::string>{"restore"} : progress.ListLoadNames())
    request.add_keys(hash_name(name));
  client::Client(options).StartLoad(request);
  progress.Reload(plan);
  options.load.emplace().set_run_id(request.run_id());
  if (is_restore) options.load->set_restore_stage(pb::WriteRequest::Load::PARTIAL);
}

}  // namespace snapknn::transfer
