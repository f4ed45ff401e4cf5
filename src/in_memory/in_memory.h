// One node's parts for memory checkpoints. checkpoint/memory_level.cpp drives them.
#pragma once

#include "in_memory/consignment.h"
#include "in_memory/harvest.h"
#include "in_memory/overlay.h"
#include "in_memory/retrieval.h"

namespace fdsm {

struct InMemory {
  /// The parts are only remembered here, so they may be built later.
  InMemory(Context& context, Links& links, Tenancies& tenancies, Coherence& coherence)
      : depot(context, links),
        harvest(context, tenancies, coherence, depot),
        consignment(context, links),
        search(context, links),
        retrieval(context, links, depot),
        overlay(context, coherence) {}

  /// All that it does for its own ranks. What it holds stays.
  void stop() {
    harvest.stop();
    consignment.stop();
    search.stop();
    retrieval.stop();
    overlay.stop();
  }
  void tick() {
    depot.tick();
    search.tick();
  }

  Depot depot;
  Harvest harvest;
  Consignment consignment;
  Search search;
  Retrieval retrieval;
  Overlay overlay;
};

}  // namespace fdsm
